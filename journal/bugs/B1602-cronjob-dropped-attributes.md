# B1602: the Kubernetes job published without attributes or a position

**Found by** a model that wrote the page on pipelines. It was never released.

**How it showed.** The CronJob's commands were those of 0.5.0. Its first generation would refuse every filter, and a later one be held for `attributes`.

**Fix.** It passes the export's `attributes.parquet`, `position.txt` and `holdout.jsonl` if they exist, and `PUBLISH_FLAGS`.

**Test.** `test_the_manifests_serve_and_publish_each_export_once`, for the first two.

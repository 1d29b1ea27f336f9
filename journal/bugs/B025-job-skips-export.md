# B25: the Kubernetes job skipped an export for good

**Found by** a model reviewing the project's dependencies.

**How it showed.** After one failure, such as etcd being away, every later job exited 0. On a shared volume the job
could not write its mark at all.

**Cause.** The mark was written before `publish`, and into the export.

**Fix.** The job marks an export once it is staged, on a claim of its own, and mounts the exports read-only. A staged
generation goes on without its publisher, so the job has no timeout that could withdraw it.

**Test.** `test_the_manifests_serve_and_publish_each_export_once` in `tests/test_recipes.py` now runs a job before etcd
is there, with read-only exports. It failed before.

**Cost.** An export that `publish` refuses is built and refused again every five minutes, until the next one comes.

**What a tester broke.** After an upgrade the job ignored the marks that earlier releases left, and published an aborted
export again. It now heeds both. One failed `status` also ended its wait.

# B1822: the Python writer gave uploads to one model only

**Found by** a model that recorded a cluster with two models under faults.

**How it showed.** `Writer.upload` succeeded, but the other arm of an experiment never served the video, and `fill_gaps` found nothing to do.

**Cause.** The writer was built beside models, and kept only the first serving and the first staged run of those that the service lists.

**Fix.** `live_runs` has them all.

**Test.** `test_an_upload_reaches_the_runs_of_every_model`, which failed before.

**Cost.** `embed` is now called for every model's runs, so it needs their item towers.

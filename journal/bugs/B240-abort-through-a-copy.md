# B240: an abort through a copy of the store is undone by a restore of etcd (open)

**Found by** a model fixing the commands that are given a copy.

**How it showed**. In a test only. It takes a copy that was made while the generation was staged, `abort` with that copy as `--store`, and then a
snapshot of etcd from before the abort.

**Cause**. Such a copy has the very claim, so the `dead` verdict goes there, and nothing but etcd tells the controllers.

**Fix**. None yet. `abort` would have to wait until a controller has given the verdict in its own store, and so could no longer succeed without one.

**Test**. `StoreCopies.AnAbortThroughACopyOutlastsARestoreOfEtcd` shows it, as an expected failure.

**Cost**. None.

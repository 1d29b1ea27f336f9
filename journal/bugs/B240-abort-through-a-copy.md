# B240: an abort through a copy of the store was undone by a restore of etcd

**Found by** a model fixing the commands that are given a copy.

**How it showed**. In a test only. It takes a copy that was made while the generation was staged, `abort` with that copy as `--store`, and then a
snapshot of etcd from before the abort. A `publish` that superseded the generation through a copy had the same fault.

**Cause**. Such a copy has the very claim, so the `dead` verdict went there, and nothing but etcd told the controllers.

**Fix**. A copy has the same bytes, but they arrived later. The leader keeps in etcd the time at which `cluster.json` arrived in its store: the file's `ctime`,
or the object's `LastModified`. `abort`, and a staging that would supersede, refuse a store with another time. That needs no running controller.

**Test**. `StoreCopies.NothingIsWithdrawnThroughACopySinceARestoreOfEtcdWouldUndoThat`, and `test_aborted_and_superseded_generations_fail_their_publish_and_never_serve`
with real files.

**Cost**. The leader lists one key of the store and reads one of etcd every 2 s. After the store was moved, or that file's owner changed, those commands are refused until a
leader has looked again. A snapshot of a volume, a copy of hard links and a bucket's replica keep the time, and are not told apart.

**What failed**. Waiting until a controller has given the verdict in its own store would tell every copy, but `abort` could no longer succeed without a controller.
Comparing the `--store` texts misses a copy at the same path on another machine, and refuses a second endpoint of one bucket.

# B2387: after a `chown` of the store, no replica could restart while etcd was down

**Found by** a model testing the fix of B2380. It was never released.

**How it showed.** The replica loaded nothing, and called its store another than the leader's.

**Cause.** That fix compared the stamp that 0.6.0 knows, which moves with the owner or mode of the store's settings.

**Fix.** The replica keeps the record's stamp, which since B2364 has the time when the store's folder was made.

**Test.** `test_a_replica_restarts_without_etcd_after_a_chmod_of_its_store`, which failed before the fix.

**Cost.** None.

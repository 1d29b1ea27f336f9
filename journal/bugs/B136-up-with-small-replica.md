# B136: `cluster up` failed for a replica that is too small for shards

**Found by** a model testing the operator's tools.

**How it showed.** It waited two minutes, failed, and stopped what it had started.

**Cause.** Every replica had to have shards to count as joined.

**Fix.** Each must be live. After 15 s, it is enough that every shard has a place.

**Test.** `test_up_starts_a_replica_that_is_too_small_for_shards` in `tests/test_local_cluster.py`, which failed before.

**Cost.** None.

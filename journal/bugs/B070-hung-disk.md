# B70: a replica with a hung disk showed no problem, and was never replaced

**Found by** a model testing under stress.

**How it showed.** 120 s after a cutover its shard had 2 copies and the other 4, and its `problem` was empty.

**Cause.** Only a reported failure counts, and the thread that would report it was the one that was blocked.

**Fix.** Another thread watches the keeper's use of the CPU. After 20 s without any, the node reports a problem, and every copy that it
should have and has not loaded shows as failed. The controller then treats it as any replica that cannot load.

**Test.** `test_a_replica_whose_disk_hangs_says_so` in `tests/test_stalled_rollouts.py`, which failed before.

**Cost.** One more thread on each node.

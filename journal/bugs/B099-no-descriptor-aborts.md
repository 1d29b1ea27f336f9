# B99: a replica that was out of descriptors aborted at the next rollout

**Found by** a model testing under stress.

**How it showed.** Idle connections to two ports took all descriptors, and the next copy from a peer ended the process.

**Cause.** Each port could take half of them. A copy and a round of probes each make an event loop, which throws without
descriptors.

**Fix.** Ports other than the clients' take an eighth. A loop that cannot be made fails that one attempt.

**Test.** `test_idle_connections_leave_a_replica_descriptors` in `tests/test_short_of_resources.py`, which failed
before.

**Cost.** None.

**What failed.** A test that lowered a live replica's limit did not hit the moment at which the loop is made. It passed
without the fix, and was dropped.

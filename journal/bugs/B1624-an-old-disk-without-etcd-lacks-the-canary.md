# B1624: a gateway that returned with an old disk and without etcd refused a canary's callers

**Found by** the same record as B1626.

**How it showed.** For the 7 s until it reached etcd, the gateway served the floor, and refused the canary's id as `min_generation`.

**Cause.** It knew of the canary from the store's marker, but its disk lacked the files. A node waited 12 s for a controller to give it a turn before it reads files from the store by itself.

**Fix.** A gateway that starts needs the canary as it needs the floor, and is not ready before. One that etcd has not answered for 2 s reads the store without a turn, at the same 32 MB/s as before.
The 12 s allow for a change of leader, which cannot help a node without etcd. Replicas keep them, since they are many and their files are large.

**Wrong guess.** We first kept the wait, so that a fleet that restarts does not overrun the store. But without etcd all gateways read at once after it anyway.

**Tests.** `test_a_gateway_that_returns_empty_and_without_etcd_fetches_the_canary` checks its first answers, and `OnlyAGatewayThatEtcdDoesNotAnswerFetchesWithoutWaitingForAController` the wait.

**In a retreat.** A gateway that started once a retreat was staged did not load the canary, and refused its `min_generation` until the commit. Now it loads the canary first, and the retreat after that.
No plan has the canary's files by then, so it reads them from the store without a turn. `test_a_gateway_that_starts_in_a_retreat_takes_the_canarys_min_generation` failed without this, with either disk.
A replica that starts then still passes the canary over, so that the retreat is not delayed. Until the commit, those callers depend on its shard's other copies.

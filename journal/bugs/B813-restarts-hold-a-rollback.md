# B813: a rolling restart held a rollback, and `status` hid why

**Found by** a model testing faults under load.

**How it showed**. One replica of 32 was lost, and the others restarted 2.5 s apart. The bad model still served 150 s after the rollback. `status` said "the controller's next step".

**Cause**. A commit that left any shard one copy waited until no replica of any shard had come or gone for 6 s. `status` replaced the leader's words with its own reckoning, which knew nothing of that wait.

**Fix**. The wait belongs to the shard, and is only for a replica that lacked the generation. See [cutover-under-churn.md](../cutover-under-churn.md).
`status` shows the leader's words, and their kind as `wait_reason`.

**Test**. `Churn.AReplicaIsReplacedEveryThreeSeconds` fails on the old rule. `StatusView.GivesTheKindOfEachWaitAndIsHeldOnlyForAnOperator`.

**Cost**. The controller keeps each replica's assignment for a lease after it has gone.

**What failed**. The fixes of B622 and B741, which each added a clock for the whole fleet.

# B741: one replica's restarts let a commit spend another shard's last spare copy, fixed in part (open)

**Found by** a model testing the nodes.

**How it showed.** A commit waited for a shard's second copy, while a replica of another set restarted every 5 s. The shard's set lost etcd for 8 s, and the generation was committed with one copy, though both replicas served throughout.

**Cause.** The fix of [B622](B622-restarting-replicas-hold-commit.md) has one clock for all replicas, so the restarts had used up its 18 s.

**Fix.** A process that has been known for 18 s, or since the controller's first look, always gets its 6 s when it leaves etcd or returns. The bound applies only to newer ones.

**Test.** `Rollout.RestartsElsewhereDoNotEndTheWaitForAReplicaThatHasLostEtcd`, which fails without the fix. B622's test now gives each restart a new incarnation, as a real one has.

**Cost.** As before B622, a commit that leaves a shard one copy waits for as long as such processes leave or return at least every 6 s. A replica that loses etcd within 18 s of its own start, amid restarts, can still count as lost.

**What failed.** Nothing was tried in vain. A clock for each replica or set was rejected, since two that restart in turn might never be settled at once.

**Silent spares.** After 12 s of probes in vain, a cutover needed only one copy of each shard. A spare that is just silent loses nothing by that: if it renews its lease its status is true, and if not it is dead. To wait on would let a cut between the leader and one zone stop a rollback.
But the rule also passed a spare that had restarted, and answered that it had only the serving generation. Now the replies decide after those 12 s: a shard that two replicas answer for needs two that are ready.

`Rollout.ASpareThatAnswersWithoutTheGenerationIsAwaitedHoweverLongOthersWereSilent` shows it. It failed with the fix taken out.

**Still open.** A cutover that passes silent spares can leave a shard with one confirmed copy. `Rollout.ACutoverStillTrustsSparesThatAnswerNoProbe` is expected to fail. A fix must be reconciled with `ASpareThatAnswersNoProbeIsLeftInTheEndButALastCopyNever`, which requires that cutover.

**A later attempt.** After the 12 s we had the commit wait for the spares or for `accept --for copies`, once for all rollouts and once for publishes alone. That closes the gap, and the 17 simulations of the fleet that we ran on the first form passed.
But both forms fail `Churn.AReplicaIsReplacedEveryThreeSeconds`. With two copies, and replicas that die faster than etcd notices, some spare is always silent, and no rollout ends without an operator. So it stayed out.

# B232: `drain` left no memory for a rollback

**Found by** a model testing the operator's tools.

**How it showed.** One of three replicas of 90 MiB was drained and could be stopped. No later rollout fitted in the other two.

**Cause.** Placement gave shards 90% of the limit. A replica gives them the limit less 32 MiB and its own use, which is less below about 400 MiB.

**Fix.** A replica reports what it keeps for itself, and placement takes the smaller of the two. Such a drain now waits, and says that memory is lacking.

**Test.** `Placement.ADrainSpendsNoMemoryThatAReplicaKeepsForItself`, which fails if the report is ignored.

**Cost.** A new field in the status. Small replicas may be cut into more sets after the upgrade.

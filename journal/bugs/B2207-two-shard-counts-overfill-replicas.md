# B2207: two models with different shard counts overfill the replicas (open)

**Found by** a model testing the operator's tools.

**How it showed.** The second went live unheld, and the next rollout waited for memory.

**Cause.** Each shard count's layout is given the whole memory limit.

**Fix.** None yet.

**Test.** `Placement.ModelsWithDifferentShardCountsStillEachCountOnAllMemory` is expected to fail.

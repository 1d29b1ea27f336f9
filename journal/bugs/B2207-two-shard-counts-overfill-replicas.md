# B2207: two models with different shard counts overfill the replicas

**Found by** a model testing the operator's tools.

**How it showed.** The second went live unheld, and the next rollout waited for memory.

**Cause.** Each shard count's layout is given the whole memory limit.

**Fix.** One `MemoryAccount` covers all layouts. [Placement under tight memory](../placement-under-tight-memory.md) has the mechanism.

**Test.** `TightMemory.ModelsWithDifferentShardCountsLeaveRoomForARollout` and the simulation. Both failed without the fix.

**Cost.** A fleet that is overfilled so is divided into more sets at the upgrade.

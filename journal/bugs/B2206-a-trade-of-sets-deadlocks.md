# B2206: with several models, two replicas that trade sets wait for each other

**Found by** a model testing the fleet.

**How it showed.** Four models had the memory that the controller demands. A trade for the sake of zones never ended, and held the next publish.

**Cause.** A trade is taken to fit whenever nothing is staged, but it holds every model twice. A leaving shard is kept for all models until all have successors.

**Fix.** A replica that is out of memory is let off each model's copy as soon as that has its successors. So a trade needs room for one copy, and begins only if there is that. [Placement under tight memory](../placement-under-tight-memory.md) has the mechanism.

**Test.** `TightMemory.ReplicasTradeSetsOneCopyAtATime` and the simulation. Both failed without the fix.

**Cost.** Such a trade takes several rounds of some seconds each, and logs the loads that found no memory.

# B2208: a scale-out can unload every copy of part of a canary

**Found by** a model testing the fleet.

**How it showed.** Nine replicas with memory for two generations became twelve. The canary's users got partial answers for 5 to 8 s.

**Cause.** A replica that lacks memory for a further shard of the floor drops all of the staged generation, also if that is a canary, and all members of a set do so at once.

**Fix.** A replica no longer unloads a canary by itself. Placement hands its copies over as it does a floor's, and takes only spare ones for a floor's sake. [Placement under tight memory](../placement-under-tight-memory.md) has the mechanism.

**Test.** `KeeperTest.AReplicaGivesUpOnlyTheCopiesOfACanaryThatItsPlanWaives` and the simulation. Both failed without the fix.

**Cost.** While there is no controller, a floor's shard that does not fit beside a canary stays unloaded.

# B2204: after a lost set is repaired, no rollout or rollback can end

**Found by** a model testing the fleet.

**How it showed.** Nine replicas had memory for two generations and a sixth more. After three of one set were lost, a rollback still waited after 360 s.

**Cause.** A replica that moves lets its old shards go only once they have `--replicas` owners, which the set that it left never has again. So it has no room for a second generation.

**Fix.** Once a rollout has needed such a replica for 15 s, it gives up what it holds for other sets, as far as others serve that. [Placement under tight memory](../placement-under-tight-memory.md) has the mechanism.

**Test.** `TightMemory.AfterTheRepairOfALostSetThirdCopiesMakeWayForARollout` and the simulation. Both failed without the fix.

**Cost.** Those shards then have only as many copies as their set has members.

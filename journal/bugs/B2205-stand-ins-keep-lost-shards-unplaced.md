# B2205: stand-ins for spare copies keep a shard with no copy from being placed

**Found by** a model testing the fleet.

**How it showed.** With tight memory, a zone was lost, and later the rest of one set. Answers were still partial after 360 s.

**Cause.** A stand-in's copies count as leaving, a machine with leaving shards does not move, and no spare copy gives way to a shard that has none.

**Fix.** A shard with no copy may take the memory that is kept for rollouts, and then that of spare copies. A machine with leaving shards may move to a set that has no member. [Placement under tight memory](../placement-under-tight-memory.md) has the mechanism.

**Test.** `TightMemory.StandInsForSparesMakeWayForALostShard` and the simulation. Both failed without the fix.

**Cost.** Other shards may fall to one copy for it.

# B2208: a scale-out can unload every copy of part of a canary (open)

**Found by** a model testing the fleet.

**How it showed.** Nine replicas with memory for two generations became twelve. The canary's users got partial answers for 5 to 8 s.

**Cause.** A replica that lacks memory for a further shard of the floor drops all of the staged generation, also if that is a canary, and all members of a set do so at once.

**Fix.** None yet.

**Test.** `KeeperTest.AFurtherShardStillTakesTheMemoryOfAWholeCanary` is expected to fail.

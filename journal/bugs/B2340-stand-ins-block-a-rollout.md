# B2340: stand-ins for a dead replica took the memory that a rollout needed

**Found by** a model testing the fix of B2204.

**How it showed.** One of six replicas was killed. A rollback 80 s later waited for `accept --for copies`.

**Cause.** Spare copies are placed up to an estimate, which leaves out a load's scratch memory, and then stayed as second copies. A stand-in for one model also staged every other model's next generation.

**Fix.** A staged generation inherits its floor's waivers.

**Test.** `TightMemory.AStandInForOneModelStagesNothingForAnother`, which failed without the fix.

**What failed.** We let such stand-ins give way by themselves, and the case passed. But that takes a shard's second copy without an operator's word, so we undid it.

**A later attempt.** We placed a spare copy only where one more shard would fit, in place of the unknown scratch memory. That cost fleets with little scratch their spares too, so it stayed out.

**The rest of the fix.** Each node's [ledger](../memory-ledger.md) now reports the scratch of its largest load, and placement keeps that free. `TightMemory.StandInsLeaveRoomForARolloutAndItsScratch` was the expected failure.

**Cost.** Where a stand-in only seemed to leave room for a rollout, it is no longer placed, and the shard stays a copy short until a replica joins.

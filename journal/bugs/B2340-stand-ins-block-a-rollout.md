# B2340: stand-ins for a dead replica took the memory that a rollout needed, fixed in part (open)

**Found by** a model testing the fix of B2204.

**How it showed.** One of six replicas was killed. A rollback 80 s later waited for `accept --for copies`.

**Cause.** Spare copies are placed up to an estimate, which leaves out a load's scratch memory, and then stayed as second copies. A stand-in for one model also staged every other model's next generation.

**Fix.** A staged generation inherits its floor's waivers.

**Test.** `TightMemory.AStandInForOneModelStagesNothingForAnother`, which failed without the fix.

**What failed.** We let such stand-ins give way by themselves, and the case passed. But that takes a shard's second copy without an operator's word, so we undid it.

**What remains.** The estimate must include the scratch memory, which replicas do not report yet. Since B2480 the wait also names the `accept` if a shard has no copy at all. `TightMemory.StandInsThatOnlySeemedToLeaveRoomStillHoldARollout` is expected to fail.

**A later attempt.** We placed a spare copy only where one more shard would fit, in place of the unknown scratch memory. Of 17 simulations of the fleet, none got worse, and the canary's expected failure passed on its one seed.
But the example's shards then have one copy from the loss on, whether or not a rollout comes, and so would those of fleets whose scratch memory is small. It stayed out. We did not try a report of the true figure.

# B69: a rollout never ended if the sets became fewer during it, and a slow reboot moved too much

**Found by** the fleet simulation, beyond the seeds that CI ran.

**How it showed.** In seed 9752 a rollout waited for memory for good. In seed 396 of the slow reboot, 46 copies moved where the bound is 40.

**Cause.** An assignment holds for all generations with one shard count. So a shard that had to stay for the floor's sake was staged too, and took the memory
that the replica needed for its own new shards. Others waited for those in turn. In the reboot, the first machine whose move was a gain went to the short set,
and six more then swapped to mend the zones.

**Fix.** Once a replica fails to load a shard of its own, its plan tells it to stage none of those that it is handing over, for the rest of that rollout. The commit
does not count on such copies. When a set is to give up a member, the one that suits best goes.

**Test.** `Fleet.StagedCopiesMakeRoomForAMove` plays seed 9752, and shows that it still hangs without the rule. `Fleet.AReturnUndoesTheMoveThatTheAbsenceCaused`
plays seed 396. Both seeds failed before.

**Cost.** A new field in the plan. A replica of an earlier release ignores it, and can still meet the fault.

**What failed.** We first only widened the test for a copy that is in the way. That changed nothing, as the floor kept the shard in the assignment.

# B308: the trial passed a tower that the gateway had no memory to run

**Found by** a model testing earlier fixes.

**How it showed.** After the cutover every long history got `RESOURCE_EXHAUSTED`, on an idle gateway.

**Cause.** Since [B101](B101-runs-outside-limit.md) a run can lack room for good, and the trial took every such code for load.

**Fix.** The trial counts that refusal, which it knows by its text.

**Test.** `TrialTally.ARunThatTheMemoryLimitHasNoRoomForIsRefused`, which fails without the fix. The tester's script is what showed the fault.

**Cost.** A tower is held even if its runs would fit once the old one has gone.

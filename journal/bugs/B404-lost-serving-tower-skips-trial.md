# B404: one kill of the serving tower's process skipped the trial

**Found by** a model testing the core.

**How it showed.** 50 ms after the kill, a generation that refuses every request was committed.

**Cause.** A gateway that was not ready on the floor was left out, even for the half second of a reload. With none left, or only idle ones, no trial was needed.

**Fix.** Such a gateway stays in the trial, unless it has refused for 6 s and its last load has failed. Then nothing serves that could be compared, and the new generation
may be the repair. A trial that has begun no longer ends because the remaining gateways are idle, as it did when the busy one lost the *staged* tower.

**Test.** `Rollout.TheTrialWaitsForAServingTowerThatIsLoadedAgain` and `ATrialThatHasBegunDoesNotEndWithItsBusyGatewaysTower` fail without it. The tester's script passes.

**Cost.** If the serving tower keeps crashing, a publish ends in the hold `silent-gateways`. A rollback is as before.

# B323: a controller that woke from a pause skipped the trial

**Found by** the simulation, in one of 60,000 seeds.

**How it showed.** In seed 41309 a controller is paused for 15 s, and another leads meanwhile. Within 0.2 s of waking, the first commits a
generation that fails on live traffic. No trial was run.

**Cause.** The view's age was checked once for a run of up to twelve steps, while the record was read for each. The pause fell inside a run, which then took
the rollout back and committed on statuses of 15 s before. Those were from just after the floor had been raised. A view in which no gateway has the floor
meant no trial, which is a fault of its own ([B404](B404-lost-serving-tower-skips-trial.md)). Holds and the wait for copies rested on the same view.

**Fix.** The driver knows its view's date, and takes no step on one that is over 4 s old. It takes the rollout over only on a view that shows the epoch which it
replaces, so even a short pause cannot hide what the other controller saw. Three twins are mended too:

- A leader that returned counted the other's term as time that it had waited. It left a gateway out of the trial at once.
- For the same reason it went on without a straggler at once.
- When a restored record's floor was raised, the staged generation was still compared with the earlier floor.

**Test.** `OldViews.APauseBetweenTwoStepsEndsTheRun` and `NoRolloutIsTakenOverOnAViewFromBeforeAnothersWrite`. `Rollout.ALeaderThatReturns…` and
`AFloorThatIsRaisedIsTheOneToCompareWith` have the twins. All fail without the fix. They replace the test of the seed, which any change to the simulation moves.

**Cost.** A run of steps that takes seconds is cut short, and goes on 50 ms later with a new view.

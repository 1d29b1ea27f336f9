# B323: a controller that wakes from a pause can skip the trial (open)

**Found by** the simulation, in one of 60,000 seeds.

**How it showed.** In seed 41309 a controller is paused for 15 s, and another leads meanwhile. Within 0.2 s of waking, the first commits a
generation that fails on live traffic. No trial was run.

**Cause.** Not proven. Its view of the nodes is from before the pause, and may show no serving gateway, in which case no trial is asked for.

**Fix.** None yet.

**Test.** `Simulation.AControllerThatWakesWithAnOldViewStillSkipsTheTrial`, which is expected to fail.

**Cost.** None yet.

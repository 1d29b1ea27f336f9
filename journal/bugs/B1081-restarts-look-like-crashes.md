# B1081: rolling restarts under frequent elections looked like crashes

**Found by** the churn simulation, `Restarts_Halved` with seed 69.

**How it showed.** 404 s after half of the fleet was lost, the sets were not even.

**Cause.** A replica's returns are kept in its plan, but the steady minute that clears them was timed by one leader. With an election every 40 to 50 s none saw a whole one, so three rolling restarts added up to flapping.

**Fix.** The steady time is counted in the plan too.

**Test.** `Fleet.RollingRestartsUnderChangingLeadersAreNotTakenForCrashes`.

**Cost.** Twelve more writes of a replica's plan after each restart, shared with those of the others.

# B2595: a run's time of service lost up to a minute with each refresh

**Found by** a model testing the operator's tools.

**How it showed**. A run served for 11 minutes, with a refresh every 110 s. Five brief runs then pushed it out of the store, though one that has served for ten minutes is to be kept.

**Cause**. The log had each generation's time in whole minutes, and the fix of B2464 adds those. So refreshes under a minute apart counted for nothing.

**Fix**. The log keeps seconds. No release had logged the minutes.

**Test**. `Sweep.ARunsServiceHasTheOddSecondsOfItsRefreshes`, which failed before. Two first versions passed without the fix, since the fixture adds two minutes to each claim.

**Cost**. None.

# B2595: a run's time of service loses up to a minute with each refresh (open)

**Found by** a model testing the operator's tools.

**How it showed**. A run served for 11 minutes, with a refresh every 110 s. Five brief runs then pushed it out of the store, though one that has served for ten minutes is to be kept.

**Cause**. The log has each generation's time in whole minutes, and the fix of B2464 adds those. So refreshes under a minute apart count for nothing.

**Test**. `tests/known_bugs/test_open_retention.py`. No fix has been tried; the log would have to keep seconds.

# B2445: another run's lost segment failed `items missing` after a rollback

**Found by** a model testing the fixes to publishing and the clients.

**How it showed.** It listed nothing until the log was repaired.

**Cause.** The fix of B2421 made every run's losses count against a generation that was rolled back.

**Fix.** Only the records of trimmed ids count there.

**Test.** `AnotherRunsLossDoesNotHideTheGapOfARollback`, which failed before.

**Cost.** None.

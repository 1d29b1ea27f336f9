# B2360: after a canary's retreat, four brief runs pushed out a model that had served long

**Found by** a model testing the operator's tools.

**How it showed**. A model served for 11 minutes, with one retreat halfway. Four runs then served for seconds each, and its files were deleted. 0.6.0 kept them.

**Cause**. A retreat gives the serving model a new id, and service was counted by id. Since B2272, a retreat no longer counted as a rollback that somebody chose either.

**Fix**. A generation's service includes that of those just before it with the same manifest.

**Test**. `Sweep.RetreatsDoNotInterruptAModelsService`, which fails without the fix.

**Cost**. Up to 16 more reads when a generation retires.

# B217: a long hold credited the wrong model as proven

**Found by** two models, testing the operator's tools and recording faults.

**How it showed**. Generation 2 was held overnight and served for seconds. The clean-up kept it, and deleted generation 1.

**Cause**. Service was measured between claims.

**Fix**. It is measured between commits, by the verdicts, and logged.

**Test**. `Sweep.TheHoursOfAHoldCountForTheModelThatServedThem` fails without it.

**Cost**. None.

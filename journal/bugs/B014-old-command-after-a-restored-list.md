# B14: after a lost list was stored again, the command of 0.3.0 took nothing down

**Found by** a model testing the operator's tools.

**How it showed**. It wrote version 1, saw that 2 was acknowledged, and exited 0.

**Cause**. That release numbers its change by the entries in the store alone, and takes an acknowledged number for its own.

**Fix**. Every earlier release reads the record before it stores anything, and refuses another format than 1. A new cluster's record has format 2, and an upgraded one's
[gets it](../one-writer.md#earlier-releases) once no earlier release runs.

**Test**. `TakedownTest.EarlierReleasesAreLockedOutOnceNoneOfThemRuns`. `tools/upgrade.py` of 0.6.0 runs both releases' commands at every step, and sees the old one refused at the end.

**Cost**. All commands of earlier releases fail from then on, `publish` and `status` too, and their nodes cannot join.

**What failed**. The first fix wrote a place holder for the lost entry, which left the 5 s before the repair. Nothing in the store can close that, since it is lost with the list.

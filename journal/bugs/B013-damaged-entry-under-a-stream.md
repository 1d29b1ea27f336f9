# B13: a damaged entry was never mended under a stream of takedowns

**Found by** a model testing the control plane.

**How it showed**. 80 s after one bit was flipped, `takedown list` failed, and `status` had no problem.

**Cause**. Controllers looked at the log only while the newest version was acknowledged, which under a stream it never is.

**Fix**. They check whatever version they hold. One that cannot read or mend the list says so in `status`.

**Test**. `TakedownKeeperTest.MendsADamagedEntryWithinAMinute` failed before.

**Cost**. None.

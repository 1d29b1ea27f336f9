# B14: after a lost list was stored again, the command of 0.3.0 took nothing down

**Found by** a model testing the operator's tools.

**How it showed**. It wrote version 1, saw that 2 was acknowledged, and exited 0.

**Cause**. The controllers restored only a checkpoint, and that release numbers its change by the entries alone.

**Fix**. They also write a place holder for the entry: its checksum line, and no message. Readers fall back to the checkpoint, and the old command
stops with an error.

**Test**. `TakedownKeeperTest.StoresAgainAVersionThatWasLostAsItCameIntoForce` failed before; `TakedownLogTest.ARestoredListKeepsItsNumberTaken`.

**Cost**. The old command fails until a newer one has made a change. In the 5 s before the repair it still succeeds in error, which nothing in the
cluster can prevent, so the changelog says to replace it.

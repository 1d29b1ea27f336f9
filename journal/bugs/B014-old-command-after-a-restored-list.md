# B14: after a lost list was stored again, the command of 0.3.0 took nothing down, fixed in part (open)

**Found by** a model testing the operator's tools.

**How it showed**. It wrote version 1, saw that 2 was acknowledged, and exited 0.

**Cause**. The controllers restored only a checkpoint, and that release numbers its change by the entries alone.

**Fix**. They also write a place holder for the entry: its checksum line, and no message. Readers fall back to the checkpoint, and the old command
stops with an error.

**Test**. `TakedownKeeperTest.StoresAgainAVersionThatWasLostAsItCameIntoForce` failed before; `TakedownLogTest.ARestoredListKeepsItsNumberTaken`.

**Cost**. The old command fails until a newer one has made a change. In the 5 s before the repair it still succeeds in error, so the changelog says to replace it.
`TakedownKeeperTest.ACommandOfRelease3JustAfterALossTakesItsItemDown` shows that, as an expected failure.

**What failed**. That command asks only the store and the record, and can finish before any controller has looked. So only a record that it cannot use would stop it,
and that would fail it always. Applying its stray entry afterwards would come after its success, and such an entry cannot be told from one that a paused writer left.

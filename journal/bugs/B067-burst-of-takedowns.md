# B67: a burst of takedowns failed, and kept a rollback out

**Found by** a model testing the control plane.

**How it showed**. Of 400 commands at once, about 180 failed with "too many are changing the cluster", and so did a rollback.

**Cause**. Each command swapped the record twice, and tried again with no pause.

**Fix**. A command calls the gateways only if nobody else has since its version was stored. It puts in force the highest version that all have read,
and does not try again if another's write came first. So the record changes a few times a second, however many commands run. Swaps also pause now.

**Test**. `TakedownTest.OneWriteOfTheRecordDoesForABurst` failed before.

**Cost**. A takedown that finds another waiting takes 0.2 s longer.

**What failed**. A key of its own for the call was not built, since gateways of 0.4.0 listen only to the record.

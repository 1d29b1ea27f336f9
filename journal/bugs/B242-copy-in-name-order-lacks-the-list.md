# B242: a copy of a running store in the order of names can lack the takedown list (open)

**Found by** a model testing the fixes to the store.

**How it showed**. A clean-up ran after the copy had read the checkpoints and before it read the changes. `recover` and `cluster up` name the loss,
and gateways refuse until the list is replaced.

**Cause**. The clean-up deletes the changes as soon as it has written their checkpoint.

**Fix**. None yet. The runbook's order avoids it. Keeping the changes back to the older checkpoint, or for some hours, would cover any order.

**Test**. `Sweep.ACopyThatReadsTheCheckpointsBeforeACleanUpAndTheChangesAfterItHasTheList` shows it, as an expected failure.

**Cost**. None.

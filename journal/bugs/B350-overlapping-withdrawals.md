# B350: two failed changes to one id could leave it changed

**Found by** a model following a lead on the fix of B250.

**How it showed**. In a test only. Two commands remove one id, and both fail. The first was in force for a moment, as the second began. Both say
"withdrawn", and the item is served.

**Cause**. A withdrawal computed the list from the version that was in force when its command began. That one held the first removal, whose own
withdrawal had been empty, since the second still stood.

**Fix**. It starts below every version that the later entries withdraw.

**Test**. `TakedownLogTest.TwoFailedChangesToOneIdAreBothUndoneThoughTheFirstWasInForce`.

**Cost**. In that case the list is read a second time.

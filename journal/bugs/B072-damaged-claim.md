# B72: one damaged old claim stopped every `publish`, and `recover`

**Found by** two models, testing restores and reported faults.

**How it showed**. Both exited with "unexpected EOF" and no remedy.

**Cause**. The parser's error did not count as damage, and the history forgave nothing.

**Fix**. It counts as damage, which readers pass over where the object is optional. A marker says what a generation was, and `recover` stores its
claim and verdict again. The parts of the clean-up no longer stop each other.

**Test**. `Recovering.DamagedClaimsAndVerdictsStopNothing` and `Sweep.ADamagedObjectStopsOnlyWhatNeedsIt` fail without it.

**Cost**. None.

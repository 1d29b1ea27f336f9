# B526: a bad calibration that was rolled back went live again, as the good one

**Found by** a model testing the clients and connectors.

**How it showed**. Run B was run A's checkpoint with a bad calibration. After a rollback to A, B was published with 20 more items, and was not held.

**Cause**. The fix of [B470](B470-rolled-back-model-calibrated-again.md) names A as B's model whatever it answers. The holds then asked what became of the newest generation of either, which was serving.

**Fix**. The run that a model resembles no longer excuses its own. And under a new name, a run that gives the same answers is named before one that differs in its calibration.

**Test**. `Decisions.AndThoughItResemblesTheOneThatServesAgain` and `test_a_bad_calibration_is_held_though_the_good_one_serves_again`. The second failed before. The
first fails with the fix taken out of `FindPrecedent`.

**Cost**. If a model serves under a second name, a further catalog under its first is held.

**What failed**. Naming no calibrated twin for a name that has a record would let a held copy pass on its second try.

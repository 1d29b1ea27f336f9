# B764: a sound warm start is held if some of its rows turn

**Found by** a model testing the fixes of `publish`.

**How it showed**. A warm start first trained 58 items (2.9%) that the serving catalog already listed. It was held as unfinished, though hits rose from 57% to 66%.
Warm starts with Adam and an L2 penalty, and a later sample, were held likewise for 4-7% of their rows.

**Cause**. Rows that turn are excused only if their viewers gain by two standard errors, and few sample users have just watched them. The penalty probably wears rows without a gradient down to noise.

**Fix**. None. `genpin accept` lets the run go live.

**Test**. `test_rows_that_are_first_trained_hold_nothing` and `test_unwatched_rows_that_a_penalty_has_worn_away_hold_nothing` are expected failures.

**Cost**. Such runs wait for an operator.

**What failed**. Nothing was tried. A lower bar would also pass unwritten rows that few users watch ([B31](B031-unwritten-rows-not-zeros.md)).

**In 0.6.0.** Turned rows hold only an unsealed export, and only if their viewers lose or other ids have their vectors. Both tests pass. [Proofs and guesses](../proofs-and-guesses.md) has the reasons.

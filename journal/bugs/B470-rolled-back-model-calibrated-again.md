# B470: a rolled-back model goes live again if its int8 export is calibrated again

**Found by** a model testing the fixes to publishing and towers.

**How it showed**. The rolled-back checkpoint was exported under another name, calibrated on other requests, with the same item vectors. It served
with no hold and no flag. Before the fixes of B360 and B426 it was refused.

**Cause**. B426 makes the two towers one checkpoint's, so the halves are not checked. B360 then wants every answer within 0.1%, which int8 rounding
misses, so the pair is a variant and names no run for the holds.

**Fix**. A tower that differs from an earlier one only in its scales, or in single numbers, is that model, whatever it answers.

**Test**. `test_a_rolled_back_model_is_held_though_it_was_calibrated_again`, which failed before.

**Cost**. The repair of a bad calibration, or of one number, is held too, until it is accepted.

**What failed**. Asking for int8 weights first missed a tower that quantises only its activations.

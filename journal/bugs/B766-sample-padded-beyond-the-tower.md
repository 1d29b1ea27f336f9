# B766: a sample that was padded beyond the tower's length was refused as a weak pair

**Found by** a model testing the fixes of `publish`.

**How it showed**. A sound export had a tower of length 24, and a sample that was padded to 30. The pairing check gave 56%, and refused it.

**Cause**. The fix of [B642](B642-sample-padded-by-the-trainer.md) dropped the padding, but kept the user vectors of the padded histories, whose first views the tower had not read.

**Fix**. A history that loses padding is embedded again.

**Test**. `test_a_sample_may_be_padded_beyond_the_length_of_the_tower`, which failed before.

**Cost**. One more run of the tower for each padded history.

**What failed**. Nothing.

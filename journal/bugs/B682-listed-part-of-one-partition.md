# B682: a lost part that `_SUCCESS` lists passed if only its partition was given

**Found by** a model testing the fixes, as a lead.

**How it showed**. `index build --vectors table/kind=1` exited 0 without a part that `table/_SUCCESS` lists.

**Cause**. Only the lists at or below the given directory were read.

**Fix**. Those of the table above a partition are read too, for what they say of that partition alone.

**Test**. `test_a_listed_part_is_missed_if_only_its_partition_is_given` failed before. It also builds a whole partition beside one that is gone.

**Cost**. None.

**In 0.6.0.** [Seals](../seals.md) replaced this rule and its test.

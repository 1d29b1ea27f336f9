# B319: `--ids` overrode a table's own ids if it also had `creator_id`

**Found by** a model testing the fixes to `publish`.

**How it showed**. The same ids in another order were built with exit 0.

**Cause**. The check of B203 gave up on a table with two candidates.

**Fix**. It tries every column that may hold ids.

**Test**. `test_ids_may_not_contradict_those_beside_the_vectors[video_id]`.

**Cost**. Those columns are read.

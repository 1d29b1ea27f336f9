# B765: a mend could take its rows from the next run

**Found by** a model testing the fixes of `publish`.

**How it showed**. A run served with a stretch of one vector. An export with its tower, and the next run's rows in that stretch, passed.

**Cause**. A fix of [B643](B643-mend-of-one-vector-refused.md) let any row replace a copy.

**Fix**. That fix is undone.

**Test**. `test_rows_that_served_as_copies_of_one_do_not_free_the_tower_for_the_next_runs`, which failed before.

**Cost**. B643 is open again. Rows that were zeros, or far from the true ones, may still be replaced by any.

**What failed**. Nothing.

# B527: in a large catalog, a few zero rows still let a late tower go live

**Found by** a model testing the clients and connectors.

**How it showed**. Training moved all 2,233 watched rows of 560,000, and the catalog ended with 64 zero rows. The old tower passed with the new vectors.

**Cause**. The fix of [B423](B423-zero-rows-free-the-tower.md) lets 0.5% of all rows move as training moves them.

**Fix**. That limit also applies to the watched rows, if 16 of them have moved.

**Test**. `test_a_few_zero_rows_do_not_free_the_tower_for_the_next_runs_vectors`, whose new case failed before.

**Cost**. None.

**What failed**. Nothing.

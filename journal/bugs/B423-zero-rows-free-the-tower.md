# B423: a few zero rows let the serving tower go live with the next run's vectors

**Found by** a model testing the clients and connectors.

**How it showed**. The catalog ended with 64 zero rows. The old tower then passed with 36% new vectors.

**Cause**. A run that seemed to have unwritten rows may be mended under its tower, but nothing asked which rows had changed.

**Fix**. All but 0.5% of the rows must be unchanged, or replaced outright: from zeros, or by over 0.8 of their length.

**Test**. `test_a_few_zero_rows_do_not_free_the_tower_for_the_next_runs_vectors`, which failed before.

**Cost**. None.

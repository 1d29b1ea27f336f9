# B112: the PyTorch example was held on MovieTweetings

**Found by** a model testing `publish` with real models.

**How it showed**. Its table from sparse ids to rows, which is mostly 0, was taken for 3,852 KiB of unwritten weights.

**Cause**. Zeros were counted in tensors of every type.

**Fix**. Only floats and quantised matrices count.

**Test**. `test_zeros_in_a_table_from_ids_to_rows_hold_nothing`, which failed before.

**Cost**. An unwritten table of ids is no longer held for its zeros.

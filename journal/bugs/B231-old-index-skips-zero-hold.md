# B231: an index that 0.3.0 built skipped the hold for zeros

**Found by** a model testing the operator's tools.

**How it showed**. An export whose last fifth was unwritten went live.

**Cause**. Only `index build` counted zeros, and an absent count was read as none.

**Fix**. `publish` counts them if the index has no count.

**Test**. `test_zeros_are_counted_in_an_index_whose_build_did_not`, which failed before.

**Cost**. One more pass over such an index.

**What failed**. Zeros down the columns of a file in Fortran order are not counted there, as the index does not say that it was
one.

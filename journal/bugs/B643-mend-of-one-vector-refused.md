# B643: rows that served as copies of one could not be mended under the same tower

**Found by** a model testing the clients and connectors.

**How it showed**. A run was held for a stretch of one vector ([B523](B523-filler-that-is-not-normal-noise.md)) and accepted. Its mend was refused as a late tower.

**Cause**. A mend may only replace rows outright, and a true row lies near enough to a copy of another to count as trained.

**Fix**. A row that was a copy of its neighbour counts as replaced.

**Test**. `test_rows_that_served_as_copies_of_one_may_be_mended_under_the_same_tower`, which failed before.

**Cost**. None.

**What failed**. Nothing.

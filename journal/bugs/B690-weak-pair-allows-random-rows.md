# B690: `--allow-weak-pair` let unwritten rows go live

**Found by** a model checking the documents against the program.

**How it showed**. With that flag, a first generation with a stretch of random rows was not held.

**Cause**. The flag skipped the search of [B31](B031-unwritten-rows-not-zeros.md) as well as the pairing check.

**Fix**. The search always runs. If the pair is weak, a stretch counts only if the rows outside it mean something to their viewers.

**Test**. `test_allowing_a_weak_pair_allows_no_unwritten_rows`, which failed before.

**Cost**. None.

**What failed**. Only running the search held pairs that are weak throughout, such as one that scores watched items low. `test_a_pair_that_is_weak_throughout_is_not_held_once_it_is_allowed` guards those.

# B661: the halves of two Parquet exports passed for one whole

**Found by** a model testing the operator's tools. B472's fix caused it.

**How it showed**. `index build` took parts 0 and 1 of 4 of one day, and 2 and 3 of the day before, and exited 0.

**Cause**. Any number in which the names differed was taken for a worker's, so each day made up the other's missing parts.

**Fix**. Parts with `-of-N` share a series only if that number follows a word for a worker, such as `rank`.

**Test**. `test_the_halves_of_two_exports_do_not_make_a_whole` failed before. `test_two_workers_may_take_turns_at_the_numbers` guards the other side.

**Cost**. Workers that share an `-of-N` series under bare numbers need `_ALL_PARTS`, as they did before B472's fix.

**What failed**. Leaving out only dates would still join `run6` and `run7`. Parts without `-of-N` are joined as before, since their names state no whole.

**In 0.6.0.** [Seals](../seals.md) replaced this rule and its test.

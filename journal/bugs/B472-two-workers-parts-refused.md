# B472: a whole export is refused if two workers take turns at the parts' numbers (open)

**Found by** a model testing the fixes to publishing and towers.

**How it showed**. `rank0-batch0`, `rank1-batch1`, `rank0-batch2` and so on were refused as lacking parts. Before the fix of B424 they were built. An
empty `_ALL_PARTS` gets round it.

**Cause**. Each number is a series among the names that begin alike, so each worker seems to lack the other's parts.

**Test**. `test_two_workers_may_take_turns_at_the_numbers`, an expected failure.

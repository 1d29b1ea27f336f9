# B472: a whole export is refused if two workers take turns at the parts' numbers

**Found by** a model testing the fixes to publishing and towers.

**How it showed**. `rank0-batch0`, `rank1-batch1`, `rank0-batch2` and so on were refused as lacking parts. Before the fix of B424 they were built. An
empty `_ALL_PARTS` gets round it.

**Cause**. Each number is a series among the names that begin alike, so each worker seems to lack the other's parts.

**Fix**. Series whose names differ only in numbers or ids are checked as one if no two have the same number. Those of Spark and Arrow, which count
from 0 for each writer, stay apart. Spark's buckets, which were refused likewise, are always one series, as a task writes only those that it has rows for.

**Test**. `test_two_workers_may_take_turns_at_the_numbers`, which failed before, and `test_a_worker_that_counts_its_own_parts_is_not_helped_out_by_another`.

**Cost**. One task's lost part of a bucket passes, as in a partition, unless it is listed or has a checksum. So does a worker's lost first part if the
rest then look like one series, as it did before.

**What failed**. Letting any other worker's part fill a gap would pass a loss among workers that each count from 0. Joining only series without a common
number still refused buckets, which tasks share if their count and the buckets' have a common factor.

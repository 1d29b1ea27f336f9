# B26: a Parquet part that was lost with its checksum was not noticed, fixed in part (open)

**Found by** a model reading the project's records.

**How it showed**. A directory lacked one part and its `.crc`, and the index was built without those rows.

**Cause**. Gaps in the parts' numbers were ignored, since a task without rows writes no part.

**Fix**. A gap is refused if the other parts are within a factor of two in size, which makes an empty task unlikely. So are fewer
parts than `-of-N` says. An empty `_ALL_PARTS` overrules both. Partition folders are exempt from the first, as they have parts
only from some tasks.

**Test**. `test_a_part_that_is_lost_without_a_trace_but_its_number`, which failed before.

**Cost**. None.

**What failed**. A lost last part leaves no gap, and one among uneven parts proves nothing. Those are held only if the rows had 7%
of the sample's next views.

`test_a_last_part_that_is_lost_without_a_trace` shows what is left, as an expected failure.

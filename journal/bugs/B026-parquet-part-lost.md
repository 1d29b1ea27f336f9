# B26: a Parquet part that was lost with its checksum was not noticed

**Found by** a model reading the project's records.

**How it showed**. A directory lacked one part and its `.crc`, and the index was built without those rows.

**Cause**. Gaps in the parts' numbers were ignored, since a task without rows writes no part.

**Fix**. A gap is refused if the other parts are within a factor of two in size, which makes an empty task unlikely. So are fewer
parts than `-of-N` says. An empty `_ALL_PARTS` overrules both. Partition folders are exempt from the first, as they have parts
only from some tasks. Any part, also the last, is missed if its job has listed it: Hadoop's committers for object stores list up to
100 in `_SUCCESS`, and Databricks' all in `_committed_N`.

**Test**. `test_a_part_that_is_lost_without_a_trace_but_its_number` and `test_a_last_part_that_its_job_has_listed_is_missed`, which failed before.

**Cost**. None.

**What failed**. A lost last part leaves no gap, and one among uneven parts proves nothing. Those are held only if the rows had 7%
of the sample's next views, against a serving generation.

Views of items that the catalog lacks are no evidence. On KuaiRec and MovieTweetings, a sound catalog of the items with at least 1, 5 or 20 earlier
views lacks 1 to 4%, 7 to 10% or 22 to 23% of the next views. One that has lost a part of 8, 50 or 200 lacks 8 to 19%, 1 to 5% or up to 3%.

**In 0.6.0.** A [seal](../seals.md) counts the job's input, so any lost part is refused: `test_lost_parts`. For unsealed parts the rule for gaps stays, and jobs' lists are no longer read.

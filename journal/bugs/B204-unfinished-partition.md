# B204: an unfinished Spark partition passed on yesterday's `_SUCCESS`

**Found by** a model testing the clients and connectors.

**How it showed**. A job that appended `day=2` died with 5 of 8 parts in place. A build from that folder succeeded, and went live.

**Cause**. The search for `_SUCCESS` climbed to the table's top, but no other check did, and any age of mark counted.

**Fix**. Each folder that is climbed is searched for a table's log, and for this partition's files in a staging folder. A mark
does not cover a part that is over 30 minutes newer.

**Test**. `test_the_table_above_a_partition_is_heeded` and `test_an_earlier_jobs_mark_finishes_no_partition`, which failed before.

**Cost**. A copy that writes `_SUCCESS` first and takes over 30 minutes needs a `touch`.

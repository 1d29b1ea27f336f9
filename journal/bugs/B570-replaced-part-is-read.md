# B570: a part that its job had replaced was read

**Found by** a model fixing the check of listed parts.

**How it showed**. `_committed_7` listed `old.parquet` as removed, and the file was still there. `index build` read it. If its ids were no longer in the
catalog, nothing refused them, and the index had items of an earlier job.

**Cause**. Only the list of added parts was read.

**Fix**. A part that a `_committed_N` beside it lists as removed, and not as added, is refused.

**Test**. `test_a_part_that_its_job_has_replaced_is_not_read`, which failed before.

**Cost**. None.

**What failed**. Nothing. The test writes the lists itself; no export of Databricks was at hand.

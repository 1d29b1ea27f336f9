# B2068: the documented backup could restore to a cluster that refused every filtered request

**Found by** two models, one testing the item log and one the operator's tools.

**How it showed.** The second pass copied the item log, and then a takedown list that named position 17 of it. The restored log ended at 1, and no replica could reach the fence.

**Cause.** Nothing compared the two after a restore.

**Fix.** The leader moves the log up to the list's position, as in [B2015](B2015-restored-log-ignored-changes.md). Lowering the fence could unbind a confirmed change, and another order of copying would mend no existing backup.

**Test.** `test_a_restored_log_goes_on_after_all_that_refers_to_it[fence]`.

**Cost.** None.

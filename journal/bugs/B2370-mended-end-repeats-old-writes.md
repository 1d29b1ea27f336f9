# B2370: mending the item log's end can append old writes again, over a later export

**Found by** a model testing the fixes to the store.

**How it showed**. The store had lost its newest entries, below a generation's position. After the recovery, writes that the export had absorbed were in force again.

**Cause**. `recover` notes the last stored entry, not the log's end. So the fix of B2015 takes the cluster for one that 0.6.0 restored.

**Fix**. The note of a recovery now has content, which 0.6.0 neither writes nor reads. Only an empty one leads to repeats.

**Test**. `test_mending_the_logs_end_appends_nothing_again`, which failed before.

**Cost**. None.

# B2370: mending the item log's end can append old writes again, over a later export (open)

**Found by** a model testing the fixes to the store.

**How it showed**. The store had lost its newest entries, below a generation's position. After the recovery, writes that the export had absorbed were in force again.

**Cause**. `recover` notes the last stored entry, not the log's end. So the fix of B2015 takes the cluster for one that 0.6.0 restored.

**Fix**. None yet, and none tried. Recoveries of this release could be marked, so that only those of 0.6.0 lead to repeats.

**Test**. `tests/known_bugs/test_open_restores.py`.

**Cost**. None.

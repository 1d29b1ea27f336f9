# B2275: a restored etcd snapshot brings back a drain that was undone (open)

**Found by** a model testing the operator's tools.

**How it showed**. The replica was drained again, and failed `/readyz`. No copy was lost.

**Cause**. Drains are only in etcd's record, so nothing shows that its list is old.

**Fix**. None yet. Repeat `drain --undo` after a restore. The store would have to remember the list, which `drain` does not need today.

**Test**. `tests/known_bugs/test_open_retention.py`.

**Cost**. None.

# B2371: a drain that is made after a restore of etcd, while the store is away, is undone (open)

**Found by** a model testing the fixes to the store.

**How it showed**. `drain` succeeded, and the replica had its shard again once the store was back.

**Cause**. The restored record's version was below the store's, so the fix of B2275 dropped the new name too.

**Fix**. None yet, and none tried. A token for each drain would tell it from one that was undone.

**Test**. `tests/known_bugs/test_open_restores.py`.

**Cost**. None.

# B2276: no command mended a backup's damaged lineup

**Found by** a model testing the fixes to the store.

**How it showed**. `items add`, `model create` and the clean-up failed on the restored cluster, and `recover` exited 0.

**Cause**. Everything reads only the newest lineup, and the new etcd had no copy of it.

**Fix**. `recover` stores the last whole one as the next version, and says that the last change must be made again.

**Test**. `Recovering.ADamagedLineupGivesWayToTheOneBefore`.

**Cost**. None.

# B2367: while a directory store was unmounted, the leader confirmed uploads onto the empty mount point

**Found by** a model testing the operator's tools.

**How it showed**. The file system went away between two writes of one entry. With it back, confirmed videos were missing.

**Cause**. A write made every folder below the root anew, and only a missing root counted as an outage.

**Fix**. A process remembers the first folder of the store that it has used, and never makes that again. While it is missing, every call fails as in an outage.

**Test**. `DirectoryStoreMount.AnEmptyMountPointIsAnOutageAndTakesNoWrite`, which fails without the fix.

**Cost**. Two `stat` calls a write.

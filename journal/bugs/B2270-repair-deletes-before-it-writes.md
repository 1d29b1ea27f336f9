# B2270: one bad read could delete a version of the takedown list

**Found by** a model reading the code of takedowns.

**How it showed**. In a unit test, a store garbled its reads and had no room. The repair deleted the only copy of the list, and could not write another.

**Cause**. The store had no way to overwrite a small object. So a version, a checkpoint, a head, a manifest, a claim or a verdict that seemed damaged was deleted and then created. A deletion that arrived late would have taken the new copy too.

**Fix**. `Store::Replace` overwrites in one step, and all six use it. The checkpoint is written before the version is touched.

**Test**. `TakedownLogTest.ARepairThatFailsAfterABadReadLosesNothing`, and `StoreTest.ReplaceCreatesOrOverwrites`.

**Cost**. None.

# B2371: a drain that is made after a restore of etcd, while the store is away, is undone

**Found by** a model testing the fixes to the store.

**How it showed**. `drain` succeeded, and the replica had its shard again once the store was back.

**Cause**. The restored record's version was below the store's, so the fix of B2275 dropped the new name too.

**Fix**. A `drain` that cannot read the store gives each name a random token. The store's list undoes such a drain only if it has that token, and so has seen it.
Such a command also leaves the version alone. Before, a few of them lifted a restored record above the store, which brought back drains that were undone.

**Test**. `test_a_drain_without_the_store_outlasts_an_earlier_restore`, which failed before, and `DrainTest.ThoseWithoutTheStoreOutlastAnEarlierRestoreAndBringNoneBack`.

**Cost**. The record keeps the last 1,000 tokens, of 8 bytes each.

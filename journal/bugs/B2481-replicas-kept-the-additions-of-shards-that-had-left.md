# B2481: replicas went on taking the additions of shards that had left

**Found by** a model testing a cluster under faults.

**How it showed.** One replica of 256 MiB became eight. One confirmed `items add` of 500,000 then put all of them on each replica, which reached 394 MiB. Every further write was refused.

**Cause.** A replica keeps the added items of the shards that it loads together in one object, whose shards never changed. The leader priced writes by the shards that still served.

**Fix.** The object lets a shard go once no scan can hold it, or if it left the plan before it was loaded. It takes no more of its items, and the merger builds each part anew without them.
Until then a part is scanned under a mask, by the shards that it was built for. A shard that comes back reads the log again.

**Tests.** `test_after_a_scale_out_replicas_have_only_their_own_shards_additions` fails without the fix. `AddedShardsTest.AShardThatLeavesTakesItsItemsAlong` has the cases.

**Cost.** After a move, the items that stay are built once more, in the background.

**The rest of the fix.** Each segment that a replica fetched still had the items of all eight shards, and its peak was 297 MiB in one run. To fetch only its own part it needs a shelf of its own, which would have lacked the earlier segments for a restart without the store.
The new shelf now begins with hard links to the old one's files, whose other items a reader passes over. That takes no memory and no time. And a fetch borrows its memory from the [ledger](../memory-ledger.md).
`AddedShardsTest.TheItemsOfShardsThatLeftAreNotFetchedAndARestartNeedsNoStore` was the expected failure. The case of eight replicas was not run again.

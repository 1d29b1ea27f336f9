# B2481: replicas went on taking the additions of shards that had left, fixed in part (open)

**Found by** a model testing a cluster under faults.

**How it showed.** One replica of 256 MiB became eight. One confirmed `items add` of 500,000 then put all of them on each replica, which reached 394 MiB. Every further write was refused.

**Cause.** A replica keeps the added items of the shards that it loads together in one object, whose shards never changed. The leader priced writes by the shards that still served.

**Fix.** The object lets a shard go once no scan can hold it, or if it left the plan before it was loaded. It takes no more of its items, and the merger builds each part anew without them.
Until then a part is scanned under a mask, by the shards that it was built for. A shard that comes back reads the log again.

**Tests.** `test_after_a_scale_out_replicas_have_only_their_own_shards_additions` fails without the fix. `AddedShardsTest.AShardThatLeavesTakesItsItemsAlong` has the cases.

**Cost.** After a move, the items that stay are built once more, in the background. Until the next generation, a replica still fetches the departed shards' part of the log and keeps it on its disk.

**What remains.** In the first case each replica now keeps its own 62,000 items in 89 MiB, and further writes pass. But while it read them, its peak was 297 MiB in one run and 226 in another.
Each segment that it fetches still has the items of all eight shards, as `AddedShardsTest.TheItemsOfShardsThatLeftAreStillFetched` shows.
It now fetches fewer of those at once, and four runs peaked at 201 to 231 MiB. `SegmentsWithTheItemsOfShardsThatLeftAreFetchedFewerAtOnce` fails without that. That proves no bound: by reading, up to six slow relays may each send such a segment.
Fetching only its own part needs a new shelf, which would lack the earlier segments for a restart without the store.

# B2486: a replica keeps all changed attributes once for each arrival of shards, fixed in part (open)

**Found by** a model testing the fixes to placement. For shards that return, the fix of B2481 caused it.

**How it showed.** With 400,000 changed values, three of four shards left a replica of 256 MiB and came back one by one. Then even one upload was refused, as the replica "would need 299 MiB". It used 89.

**Cause.** Shards that are loaded together share one set of the changes of all ids, and a later arrival gets its own. The leader counted every set a second time for the next rollout, which loads only one. It also priced a new change for one set, though each takes it.

**Fix.** A replica reports how many shards share a set. The leader counts old and new changes once for each set, and once for the rollout. A replica that does not report it is priced as before.

**Test.** `ItemRoomTest.ChangesCountForEachShardThatCameAloneAndOnceForTheRollout` fails without the fix.

**Cost.** One more field in a replica's status.

**What remains.** The sets do take the memory, so four of them leave room for 2/5 of the changes, until the next publish. `AddedShardsTest.ShardsThatComeApartStillEachKeepAllChanges` shows that.
A set cannot be cut down by an id's home, since the catalog may have the item on any shard. Sharing one set among all arrivals was not tried. Undoing B2481 would be worse, as replicas then pass their limit.

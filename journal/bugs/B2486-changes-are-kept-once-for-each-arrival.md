# B2486: a replica keeps all changed attributes once for each arrival of shards

**Found by** a model testing the fixes to placement. For shards that return, the fix of B2481 caused it.

**How it showed.** With 400,000 changed values, three of four shards left a replica of 256 MiB and came back one by one. Then even one upload was refused, as the replica "would need 299 MiB". It used 89.

**Cause.** Shards that are loaded together share one set of the changes of all ids, and a later arrival gets its own. The leader counted every set a second time for the next rollout, which loads only one. It also priced a new change for one set, though each takes it.

**Fix.** A replica reports how many shards share a set. The leader counts old and new changes once for each set, and once for the rollout. A replica that does not report it is priced as before.

**Test.** `ItemRoomTest.ChangesCountForEachShardThatCameAloneAndOnceForTheRollout` fails without the fix.

**Cost.** One more field in a replica's status.

**The rest of the fix.** The sets did take the memory, so four of them left room for 2/5 of the changes. A later arrival still reads its own set while it loads. Once it has read the same as the oldest arrival of its manifest, it drops that and shares the other's.
One thread advances both to the same head, so each brings the set the same values. One that could read only a part of them takes none, or it would set values back. `AddedShardsTest.ShardsThatComeApartKeepOneSetOfChanges` shows the sharing.

We considered cutting each set down to the ids whose home is here, once its shards have loaded. That would save 15/16 of it at 40M items. But the replica could then no longer count the distinct changes, which the next load needs room for.

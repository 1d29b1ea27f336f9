# B106: memory and etcd's traffic grew with the square of the shards

**Found by** three models, testing limits, reports from the field, and the dependencies.

**How it showed.** With 2,048 shards of a 2.5 MB catalog, a replica with a limit of 400 MiB passed 600 and loaded none. With 4,096, etcd's database grew to 400 MB. A
page of large statuses was more than a reply can carry, so `status` failed. `index build` ran out of descriptors.

**Cause.** Each shard read, hashed and kept the manifest, which lists every shard, and opened its download at once. The status had 100 bytes for each copy, and was
written whole at each change. The controller searched it from the start for each shard, and gave eight orders at a time.

**Fix.** Shards share one reading of the manifest, and a replica works on 128 at a time, or a sixteenth of its own. Beyond 256 copies, those in the same state go to etcd as one entry, at about a byte
each. Copies are found by binary search, and a node gets orders for a sixteenth of the shards at a time. A page that is too large is halved. `index build` opens a shard's file only to write to it.

**Test.** `tests/test_many_shards.py` and `test_a_page_of_statuses_may_be_larger_than_a_reply`, which fail on 0.4.0, and `ShortStatus`.

**Cost.** Commands and controllers of earlier releases see only one copy of each such entry, so a cluster with over 256 copies on a replica cannot go back to them while
its replicas are upgraded. One replica with 2,048 shards took 89 MiB and 46 s on a crowded machine, and eight times the shards cost etcd nine times the bytes.

**A replica's time** still grew with the square of its shards after that. Each step walked all copies and read all page tables, and each load copied the manifest. Each round of 128
orders cost a whole status, which the controller summed again for each order. Now a step works for a time in proportion to its walk, loads share a reading of the memory, and a
heartbeat rests in proportion to its cost. With the first two alone, 16,384 shards took 101 s. With all they took 32 s, where 2,048 had taken 15.

**At the limit**, `publish` could not map 65,535 files, and a probe's reply was larger than a message. Files past 57,344 are now read, and the reply is shortened as in etcd.
`SectionFile.AsManyMayBeMappedAsAnIndexMayHaveShards` and `tests/test_many_shards.py` fail without those. One replica then loaded 65,535 tiny shards in 309 s on a crowded machine,
with 3.3 GB, and a complete answer took 0.3 s. `index build` refuses 65,536 at once. So many shards of over 2 MiB have not been run.

**The growth** is counted by `KeeperTest.ItWalksItsCopiesOnceForMuchWorkAndNotOnceForEachShard`, which saw 929,000 looks at 1,024 copies with that fix undone, and by
`KeeperTest.ItAsksForManyShardsInSixteenRounds`, which failed too.

# B3146: A replica that slept through a restore answered from the lost log

**Found by** a model that tested 0.8.0 from its promises, before its release.

**How it showed.** A backup was restored at the same path and etcd addresses, while one replica of the lost cluster was frozen. When it woke, 79 answers had a video that `items set` had just rated 18.

**Cause.** It entered the new etcd before its follower had seen the log's new epoch. Its old position, 9, passed the fence at the new position 3.

**Fix.** A replica whose lease has ended shows itself again only after it has held its shards against the epoch in etcd.
The epoch could also travel with each fence and frame. That would further cover a surviving gateway that still knows the replica's address, which is a store set back under a running cluster, and the guarantees exclude that.
To claim nothing after each recovery would refuse filtered requests when only etcd was lost.

**Test.** `test_a_replica_that_slept_through_a_restore_stays_away_until_it_has_checked_its_log`.

# B2384: without the store, a replica found no peer for its added items after a cutover

**Found by** a model checking a record of clients' requests.

**How it showed.** The store was out, and one of two replicas came back with an empty disk. It never loaded, if there had been a cutover, if the generation was a second model's, or if the store answered 403. With a silent store it took 126 s.

**Cause.** B2091's fix looked for a peer in the listings, which have only the floor of `default`, under the id at which its shards last changed. And it turned to a peer only after the store had failed as unavailable.

**Fix.** It looks in the nodes' statuses, and does so at once if the store fails a small read, or takes 2 s over it.
That alone did not help with a silent store, which the load then asked for the ids of a shard that was yet to be fetched. After a copy from a peer, the load now gives up on the store in 2 s, and tries again later.

**Test.** `test_a_replica_with_an_empty_disk_copies_from_its_peer` now also runs after a cutover, and that failed before the fix.

**Cost.** One more small read from the store in each load. In an outage, each load reads all statuses from etcd.

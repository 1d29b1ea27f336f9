# B2388: without the store, failing loads kept a new replica from fetching its other shards

**Found by** a model testing the fix of B2384.

**How it showed.** A replica with an empty disk and more than two shards never became ready, if items had been added.

**Cause.** A load needs the ids of all of the replica's shards. One that had failed for lack of them was tried again before any further shard was copied, and one was always due.

**Fix.** A load that has failed comes after all fetches.

**Test.** `test_a_replica_of_many_shards_copies_from_its_peer_while_the_store_is_silent`, which failed before the fix.

**Cost.** With a silent store each shard still fails once, so eight took 35 s.

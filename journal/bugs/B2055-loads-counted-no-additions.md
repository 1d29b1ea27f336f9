# B2055: a load counted no additions, and those to a rollback target had no bound

**Found by** three models, testing the item log, crashes and leaks, and a record of requests.

**How it showed.** A replica of 256 MiB let 1.1M items into a rollback target, and took 1,240 MiB at the rollback. A drain did the same with moved shards.

**Cause.** The leader forgot an addition after 10 s, and trusted the replicas, which report only what they have loaded. A load and placement priced the index alone.

**Fix.** The leader prices a run that is not loaded from the store, and forgets an addition only once every replica reports a position past it. Until it has seen a ready replica it admits only 16 MiB, as a model reading this fix found no bound there.
A load reserves memory as it reads the log, and waits as it does for an index that does not fit. A shard's reported size includes its additions, so placement sees them.
A serving generation's additions may use the room for requests, so that a replica which 0.6.0 has filled still starts.

**Tests.** `test_a_rollback_target_takes_no_more_than_a_rollback_can_load`, `test_a_load_whose_additions_do_not_fit_waits_for_more_memory` and `item_room_test.cc`.

**Cost.** The first addition to a run that is not loaded has the leader read up to 16 segments. A rollback past refreshes that dropped additions needs room for them all, and waits if there is none.

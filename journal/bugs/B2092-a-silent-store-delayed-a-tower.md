# B2092: a silent store in a rollout kept a gateway from replacing its tower

**Found by** a model testing the store and etcd.

**How it showed.** The serving tower's processes were killed, and requests were refused for 40 s.

**Cause.** The loading thread noticed a cancellation only when bytes arrived. From reading, only the loss of the floor of `default` cancelled its work at all.

**Fix.** Cancelled work now ends its calls to the store, and the loss of any model's serving or canary tower cancels it.

**Test.** `test_a_silent_store_in_a_rollout_does_not_delay_a_new_tower`.

**Cost.** A thread that looks five times a second while a gateway loads, or a replica reads the store.

**What failed.** At first every step had that thread. Under ASan on a crowded machine, 1,024 shards then took over a minute to load.

**A second case.** A rollback yielded to a lost tower only once, since it may be what ends the losses. If it was waiting for a silent store, a second loss stopped the gateway for 35 s. A model testing the fix found that.
Now only a load yields just once. A fetch resumes where it was, and so yields each time. `test_a_rollback_that_waits_for_the_store_never_delays_a_new_tower` was the expected failure.

From reading, the new tower could then still wait for the fetch of another model's floor. A lost tower now goes first. `KeeperTest.ALostTowerNeverWaitsForTheFetchOfAnotherModelsFloor` failed without that.

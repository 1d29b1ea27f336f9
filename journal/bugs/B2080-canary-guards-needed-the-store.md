# B2080: with a silent, slow or lost store, a bad canary kept its users

**Found by** a model testing canaries and models.

**How it showed.** A judge objected, or the canary failed requests, and a minute later it still had its keys.

**Cause.** The rollout's driver also judged the canary, after reading settings, looking at the store and writing markers.

**Fix.** `CanaryGuard` has a thread of its own and no store. It orders the course by one swap in etcd, as an operator does, and the driver only carries that out. Moving single calls off the driver's thread was rejected, since there are seven.

**Test.** `Canary.ANewLeaderClosesItsShareWithoutTheStore`, and `test_a_new_leader_closes_a_failing_canary_without_the_store`, which fails on 0.6.0.

**Cost.** One more thread in each controller.

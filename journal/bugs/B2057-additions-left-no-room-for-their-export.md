# B2057: accepted additions left no room for any rollout that kept them

**Found by** a model testing crashes and leaks.

**How it showed.** A replica of 400 MiB with 120,000 items was given 216,000 more. The export that the refusal asked for never fitted, and no new run could have its gap filled.

**Cause.** Room was kept for a next generation of the index's size, though that must hold the additions too.

**Fix.** Additions and changes count as part of their generation wherever room is kept for two. A staged run's use the second half, so that its gap can be filled.
A model testing this fix filled that room with calls of 100 values, which passed as urgent. Their sum is now bounded too.

A cluster that 0.6.0 has filled further goes on serving, and takes no more additions. Two generations of that size cannot fit, so it needs more memory or more replicas, after which the waiting rollout goes on.

**Tests.** `test_all_that_is_accepted_fits_a_restart_and_an_export` and `LeavesJustRoomForTheSameItemsAgainWheneverReplicasReport`.

**Cost.** About half as many additions are accepted, and an export that includes them makes little room.

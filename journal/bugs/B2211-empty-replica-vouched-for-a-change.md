# B2211: a replica that had loaded nothing vouched for `items set`

**Found by** a model testing a fleet under faults. A model that reviewed the design found the reverse.

**How it showed.** The replicas had lost the store, and one had a full disk. `items set` succeeded, and all filtered requests were then refused.
In reverse, one run's lost additions failed every `items set`, although all replicas had read the change.

**Cause.** A replica reported the least position of all that it followed, additions included, and that is any position if it follows nothing. The command counted replicas that were only assigned a shard.

**Fix.** It counts ready copies, also of an open canary. Replicas report how far they have the changes of attributes alone, and hold filtered requests against that.

**Tests.** `test_a_replica_that_serves_nothing_does_not_vouch_for_a_change` and `test_status_names_what_a_running_replica_is_stuck_on_and_attributes_can_still_be_set`.

**Cost.** A replica reads one more atomic value for each shard of a frame.

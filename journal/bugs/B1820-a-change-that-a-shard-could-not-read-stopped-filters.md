# B1820: a change of attributes that one shard could not read stopped all filtered requests

**Found by** a record of clients under faults, made by a model that had not written the code. It was never released.

**How it showed.** With all copies of a shard cut off from etcd and the store, `items set` succeeded, and gateways then refused 2,876 filtered requests in 14 s.

**Cause.** The command raised the fence as soon as the change was durable.

**Fix.** Replicas report how far they have read the changes. The command raises the fence only once a copy of each shard has, and otherwise fails after 20 s.
Reports are spread over 10 ms for each replica of the fleet, up to 10 s, so that thousands do not write to etcd at once.

| Option, not built | Why not |
|---|---|
| Only answering without the shard that is behind | A command that exits 0 would still cost every filtered answer a part of the catalog. |
| The leader waits, as it does for the gateways | The change shares the takedowns' log, and would hold those up. |
| Gateways report the position of their rounds | One without traffic knows none. |

**Test.** `test_a_change_that_a_shard_cannot_read_fails_and_stops_no_request`.
`test_replicas_that_are_behind_a_change_fail_only_filtered_requests` made its change while the only replica was paused. It now has a second copy read the change, and kills that one. Its assertions are the same.

**Cost.** `items set` takes at least 0.25 s longer, and fails while a shard has no copy.

**If the copies that have read a change then die,** filtered requests were still refused. A shard whose live copies have all said that they are behind now counts as missing, as it would if they were dead.
Requests without a selection that shared the frame start again, and stay complete. If no shard is left, the refusal still names the change.
`test_filters_are_answered_in_part_if_the_reader_of_a_change_dies` failed before that. `AShardWhoseLiveCopiesAreAllBehindAChangeIsMissing` shows the same for one round.

# B1623: a look-up took a lagging shard for one that lacks the item

**Found by** the independent record of a cluster under faults.

**How it showed.** A liked item that existed got `NOT_FOUND`. An explanation would likewise have called its item unknown.

**Cause.** A frame that needs attributes is dropped by a replica that has not read their latest change. If all copies of a shard do that, the round ends with no answers and no missing shards.
The search knew that ending, and the look-up read it as "no shard has the item". It met it when it asked for an explanation, or shared its frame with a filtered request.

**Fix.** Explanations are refused as filters are, with `UNAVAILABLE`. The other look-ups ask again in a frame of their own.

**Test.** `test_replicas_that_are_behind_a_change_fail_only_filtered_requests` now has both cases.

**Cost.** None.

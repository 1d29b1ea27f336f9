# B301: a fix for B85 let an answer mix two takedown lists

**Found by** a model checking a record of requests under faults.

**How it showed.** During `takedown remove`, 11 of 14,350 complete answers held restored items and lacked others, with a
recall down to 0.56.

**Cause.** Replicas could hide the items of an outgoing list, while the gateway filtered by the new one. Shards that had
heard of the removal returned what the others hid.

**Fix.** That change is undone.

**Test.** `ClusterViewTest.NoReplicaMayHideWhatTheGatewayHasRestored`, which asserts the opposite of that change's own
test.

**Cost.** A stream of removals leaves scans without masks again, which B85 has since mended another way.

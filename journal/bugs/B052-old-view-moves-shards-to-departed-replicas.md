# B52: a late takeover moved shards to replicas that had left

**Found by** a model that recorded clients' requests under faults.

**How it showed.** Six of eight replicas were drained and stopped while the standby was paused. After its takeover, answers lacked half of the shards for 3 s.

**Cause.** The old statuses enrolled the departed replicas again. They also did not show the shards that the other two had got since, so the rule
for letting go saw nothing to keep.

**Fix.** That of [B51](B051-old-view-unloads-every-shard.md): no plan comes from such a view, and a replica loses only the copies that a plan names.

**Test.** `Placement.OldStatusesTakeNoShardThatAReplicaHasGotSince`, which fails if replicas obey every higher version.

**Cost.** A replica that finishes loading a copy just as a plan takes it away ignores that plan, until the leader has seen its next status.

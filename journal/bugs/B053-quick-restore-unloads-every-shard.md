# B53: a quick restore of etcd unloaded every shard

**Found by** a model that recorded clients' requests under faults.

**How it showed.** etcd came back within 2 s from a snapshot that was older than a change of the shard count. Every copy was dropped and loaded again.

**Cause.** The reverse of [B51](B051-old-view-unloads-every-shard.md): the leader's cached plans were newer than the restored record and statuses.

**Fix.** That of B51, which leaves no cache of plans. A restored etcd agrees with itself, but is behind the nodes. So no assignment changes while a node
knows a higher floor than the record, or for 8 s after etcd's revision has fallen, by when every old status is replaced or has expired. Nodes write their
status again when they see the revision fall. If one version of an assignment was given twice, the replica's counts.

**Test.** `Placement.ARecordFromBeforeAnotherShardCountTakesNothingFromTheServingOne`, which failed before with old statuses and with present ones.

**Cost.** After etcd is wiped or restored, new replicas and downloads wait up to 8 s for their plans.

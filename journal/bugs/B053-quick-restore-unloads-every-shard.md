# B53: a quick restore of etcd unloaded every shard

**Found by** a model that recorded clients' requests under faults.

**How it showed.** etcd came back within 2 s from a snapshot that was older than a change of the shard count. Every copy was dropped and loaded again.

**Cause.** The reverse of [B51](B051-old-view-unloads-every-shard.md): the leader's cached plans were newer than the restored record and statuses.

**Fix.** That of B51, which leaves no cache of plans. A restored etcd agrees with itself, but is behind the nodes. So no assignment changes while a node
knows a higher floor than the record (for up to 15 s, as its store may be a copy), or for 8 s after etcd's revision has fallen, by when most old statuses are replaced or have expired. Nodes write their
status again when they see the revision fall. If one version of an assignment was given twice, the replica's counts.

**Test.** `Placement.ARecordFromBeforeAnotherShardCountTakesNothingFromTheServingOne`, which failed before with old statuses and with present ones.

**What failed.** The 8 s alone. Each of etcd's elections renews the restored leases, so a dead replica's status can last longer. On a crowded machine, one run with a restored
list of drained replicas lost a last copy, and we did not see it again in six. That is our best guess at its cause. Now no copy goes in favour of a replica that has not
written its status since the restore. The simulation, which gives its leaders old views, found the same with a successor that had dropped the copy (seed 4213 of 20,000).
So a replica also counts for nothing while its status shows an earlier assignment than it has reported before.

A later try restored a list that drained the last holder of a shard, whose successor had died. It took the snapshot before and after the move, and with the controllers
running or restarted. No answer was partial in those four runs.

**Cost.** After etcd is wiped or restored, new replicas and downloads wait up to 8 s for their plans.

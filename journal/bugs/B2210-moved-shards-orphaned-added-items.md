# B2210: after its shards had moved, a replica could not restart without the store

**Found by** two models, one testing the operator's tools and one a fleet under faults.

**How it showed.** After a drain or a scale-out, a restart during an outage left the replica unready, with all additions on its disk. If the store was an empty mount point, it advised `items repair`.

**Cause.** The folder of additions was named by the exact list of shards, and a restart asked for another list.

**Fix.** Each folder has a label, and a shard is loaded from the latest folder that has it. A store without a cluster counts as away.
Folders of 0.6.0 get their labels when they are next used with the same shards.

**Test.** `test_a_replica_that_has_gained_shards_restarts`.

**Cost.** A restart no longer joins the added items of shards that came at different times. The next export does.

# B56: a replica that lacked only etcd was forgotten at the next cutover

**Found by** a model that recorded clients' requests under faults.

**How it showed.** The replica loaded the new generation from the store and was ready. When the other copy died, every answer was partial.

**Cause.** The directory erased a replica without a lease once the floor had passed what it last reported, even while its link answered.

**Fix.** A cutover erases nobody ([B55](B055-roster-forgets-stopped-replicas.md)), and a link that answers is never closed
([B54](B054-restored-etcd-brings-back-old-addresses.md)). The gateway asks the replica what it holds.

**Test.** `ReplicaDirectoryTest.KeepsALapsedReplicaThroughCutoversForAnHour`. It replaces a test that demanded the fault, and fails when a cutover erases lapsed replicas again.

**Cost.** As for B55.

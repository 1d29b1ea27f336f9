# B2212: a replica without etcd never found a cluster's first addition

**Found by** a model testing a fleet under faults.

**How it showed.** Two of three replicas had lost etcd. 70 s after the first video was added, a tenth of the requests for it still got `NOT_FOUND`.

**Cause.** Such a replica asked the store for the log's end only if it knew of an entry already.

**Fix.** It asks whenever it holds a shard.

**Test.** `WithoutEtcdAReplicaFindsTheFirstAddition`.

**Cost.** After 45 s without etcd, each replica makes two empty listings every 5 s, also in a cluster that adds no items.

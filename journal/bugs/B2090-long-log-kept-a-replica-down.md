# B2090: without etcd, a replica could not restart if the item log was long or the store slow

**Found by** a model testing the cluster against slow and absent services.

**How it showed.** The replica had all on its disk, and stayed unready with "the store did not answer in time".

**Cause.** It had 2 s in all to list the entries, and began again at each try.

**Fix.** Without etcd it waits as long as the store's own limits on each request allow. Later loads go on from the head that it has found.

**Test.** `WithoutEtcdAReplicaWaitsForASlowStore`.

**Cost.** None.

# B502: a commit spent the last spare copy while leases ended one by one

**Found by** a model testing the core.

**How it showed.** A commit waited for a shard's second copy. All nodes but the controller lost etcd for 10 s, and the generation was committed with one copy, though both replicas served throughout.

**Cause.** The lagging replica's lease ended first, so the shard seemed to have one copy to keep. The doubt of [B409](B409-commit-on-half-returned-view.md) covered only the start of a controller's term.

**Fix.** A commit that leaves a shard one copy, where more are asked for, waits until the listed replicas have been the same for a lease. That covers their return too.

**Test.** `Rollout.ALeaseThatHasJustEndedOrBegunSpendsNoLastSpare`, which failed before.

**Cost.** Such a commit, also a rollback's, comes up to 6 s after the last change among the replicas.
A replica that alone stays without etcd for longer still counts as lost.

**What failed.** Nothing was tried in vain. A wait after any node's change was rejected, since gateways that crash again and again would put off the rollback that ends it.

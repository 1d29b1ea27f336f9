# B2083: a replica was ready before it had the canary

**Found by** a model testing canaries and models.

**How it showed.** A rolling restart by `/readyz` left the canary's shard without a copy.

**Cause.** Readiness waited for the whole start only in a cluster with a second model. And a replica with an empty disk ended its start before it knew its shards.

**Fix.** Every node waits for its whole start, and a replica's lasts until it has something to load.

**Test.** `test_a_replica_is_not_ready_before_it_has_the_canary`.

**Cost.** During a canary, a restarted replica is ready after two loads.

# B2703: a replicated bucket passed for the store

**Found by** a model comparing the store's assumptions with what S3 and MinIO do.

**How it showed.** A standby controller that was given the replica took the lead, and confirmed an addition that no node could read. `recover` on a replica kept the `cluster_id`.

**Cause.** A store was known by the time of its `cluster.json`, which replication keeps.

**Fix.** [The store's identity](../store-identity.md) rests on its addresses and the leader's token. The replica has another address, and a token that is written there reaches no node.

**Test.** `Identity.NoCopyPassesWhateverComesAndGoes`, whose copies keep every time.

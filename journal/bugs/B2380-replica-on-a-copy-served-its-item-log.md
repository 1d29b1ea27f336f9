# B2380: a replica on a copy of the store served the copy's item log

**Found by** a model checking a record of clients' requests.

**How it showed.** One of two replicas was restarted with the store of a restore drill, which had made three writes. Complete answers then had the drill's video, lacked the cluster's own addition at its `min_position`, and went by an attribute's old value.

**Cause.** A replica whose store is ahead of etcd takes that for a restored etcd, and goes by the store. Its positions then passed every fence.

**Fix.** It takes an end of the log from its store only if that has the stamp of the leader's. It keeps that stamp on its disk, for a start without etcd. Otherwise its load fails, and `status` says to check `--store`.
What etcd names is safe in any store, as the names hold the digests.

**Test.** Both forms of `test_a_replica_on_a_drills_store_does_not_serve_its_additions` failed before the fix.

**Cost.** A load reads the record once more. If an old etcd and a newer backup are restored together, replicas load only once a controller leads.

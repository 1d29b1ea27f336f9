# B2030: a region that was started from the other's backup had its `cluster_id`

**Found by** a model testing takedowns and regions.

**How it showed**. West met east's `min_position` with an answer that lacked the upload, and east refused west's `min_generation`. With both positions in one index, a region took either.

**Cause**. The id is in the store, and so in each copy.

**Fix**. Callers now see the record's `public_id`. `recover` draws a new one unless the stored roster has this store's stamp, which no copy of the files keeps. The roster also gives it to gateways without etcd. An index takes the highest of the positions that it shares with the cluster, since each is true of it.

**Test**. `test_a_cluster_on_a_copy_has_its_own_id_and_keeps_it_when_etcd_is_lost`.

**Cost**. A restored cluster has a new id, and so has one whose etcd is lost before a leader of 0.7.0 has run. A caller's `min_position` is then refused once. A clone of the whole disk keeps the stamp, and so the id.

**What failed**. A new id at every `recover` is simpler, but would refuse sound callers after each loss of etcd. A clone of the disk beside an empty etcd is, byte for byte, the original after a loss of etcd, so `recover` cannot tell them apart. `tests/known_bugs/test_open_store_copies.py` shows it.

**Fixed in 0.8.0** by [the store's identity](../store-identity.md). What `recover` cannot tell, the operator states: it draws a new id unless it is given `--same-cluster`. The tests are `test_a_cluster_on_a_clone_has_its_own_id` and `Identity.ARecoveryDrawsANewIdUnlessItIsTheSameCluster`.

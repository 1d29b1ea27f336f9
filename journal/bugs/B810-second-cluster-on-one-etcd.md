# B810: a second cluster on the same etcd takes over the first one's shards

**Found by** a model that set the system up as new users would.

**How it showed**. A second cluster had its own, empty store, but the first one's etcd. Its six replicas joined the first cluster, and copied shards from that cluster's two.
The first cluster's next publish never ended, since some shards now lay only with nodes that could not read its store. Stopping the newcomers left answers without 4 of 8 shards for 59 s.

**Cause**. A node joined on etcd's word alone. The second controller never founded its cluster, because etcd had a record, so the second store never contradicted etcd.

**Fix**. `JoinCheck` lets a store that answers decide: a node joins only if its store names etcd's cluster. While the store is away, either of two facts will do.
The node's data directory names that cluster, or its `--store` is the leading controller's, whose digest etcd holds.
Two neighbours went with it. Of two clusters founded at the same moment, the loser's controller took the winner's record for its own. And `drain` and `accept` acted on etcd's cluster when given an empty store.

| Option | Why not |
|---|---|
| New nodes always wait for the store | A replacement with an empty disk could not be repaired from its peers during an outage of the store. |
| Refuse only if the store says that it is empty | A bucket or directory that is not made yet, or wrong credentials, look like an outage. |
| Keep out known nodes whose store is empty | A file system that is not mounted looks just so, and the node must still restart. |

**Copies**. A copy of the store has the cluster's id. But its roster has the original's stamp until a leader has used it, and until then no new node joins through it.
A controller is unfit if gateways report another stamp than its store's, and no node reports that. Nodes that were members before can still move to another store, and the controllers after them.

**Test**. `tests/test_second_cluster.py`, `tests/test_store_copies.py`, `JoinCheck.*` and `Founding.*`.

**Cost**. A node whose store hangs joins 2 s later.

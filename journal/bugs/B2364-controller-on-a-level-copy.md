# B2364: a controller on a level copy of the store still confirmed additions, and `chown` made the store a copy

**Found by** a model testing the operator's tools.

**How it showed**. The controller led, and its addition was lost: during the upgrade, while no gateway ran, beside one replica on the same copy, or if the copy had hard links.
And after `chown -R`, a gateway that restarted without etcd knew of no replica.

**Cause**. Only a gateway's report counted against a store, and any one node's for it. And a store's stamp was the `ctime` of its settings, which a link shares and `chown` moves.

**Fix**. The cluster stays on its last leader's store, which 0.6.0 has noted too, until some node reports another and none that one. Replicas now look again too, and `recover --adopt-store` moves it at once.
The stamp also has the time when the store's folder was made, which decides if both sides know it. Inode numbers would not do: two fresh file systems give out the same.

**Test**. `AControllerMovesToAnotherStoreOnlyAfterAllNodes` and the last two of `tests/test_store_copies.py`, which fail without the fix.

**Cost**. One listing every 30 s on each replica. While a cluster moves to a copy node by node, changes of items wait. A file system that keeps no times of birth, such as NFS 3, still goes by the `ctime`.

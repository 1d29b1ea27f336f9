# B303: a gateway on a copy of the store that was ahead served a takedown

**Found by** a model testing the fixes to the store.

**How it showed.** It was started with the store of a restore drill, where the list had had more changes. `takedown add`
exited 0, and the gateway served the item on.

**Cause.** Any higher version passed for the record's, whatever it was built on.

**Fix.** A node whose list is ahead looks up the record's version in its own store. If that is another list, a gateway
refuses, and `status` names it.

That missed a copy that had cleaned the version up, and a gateway without etcd. So the record and the roster have the stamp of the leader's store, which no copy shares.
On another stamp, a gateway refuses a list that is ahead, gets no permit from the store alone, and takes no addresses from a roster that came with the copy.

**Test.** `test_a_gateway_on_a_copy_that_is_ahead_does_not_serve_a_takedown` in `tests/test_takedowns.py`. The tester's
script failed before the fix. Also `ClusterViewTest.ACopyOfTheLeadersStoreGivesNoPermitWithoutEtcd`.

**Cost.** One read of the store while a node is ahead of the record. One listing every 15 s on each gateway.
A change of the mode of a directory's `cluster.json` changes the stamp, so a gateway that starts after that needs etcd, or a leader that has stored the roster since.

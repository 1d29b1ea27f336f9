# B2590: while the store was not mounted, `rollback` could not end a canary

**Found by** a model testing the operator's tools.

**How it showed**. The store's folder was empty. `rollback --to 1` said that the store holds no cluster, and the canary kept its keys. With the folder missing, the same command returned them.

**Cause**. The guard against a second cluster on one etcd (B810) refused an empty store before the order was given.

**Fix**. A rollback to the serving generation gives the order all the same. `promote`, `accept` and `drain` keep the guard, since they could harm the cluster that was not meant.

**Test**. `test_a_rollback_closes_a_canary_while_the_store_is_not_mounted`, which failed before.

**Cost**. With an empty store, another cluster's etcd and that cluster's serving id, the command ends that cluster's canary. With a missing store it always did.

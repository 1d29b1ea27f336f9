# B87: manifests of releases before 0.4.0 keep sample users' features

**Found by** a model reading the project's records.

**How it showed**. Their known answers hold eight sample users' weights and features in clear, in the store and on nodes, until
the clean-up deletes them.

**Cause**. Those releases made known answers from the sample.

**Fix**. `genpin forget N` deletes such a generation from the store and from the nodes' disks. See [keeping-generations.md](../keeping-generations.md).

**Test**. `test_no_sample_users_weights_outlast_the_forgetting_of_their_generations`, which also searches the nodes' directories.

**Cost**. That generation is no rollback target any more, which is why an operator must ask.

**What failed**. A manifest cannot be scrubbed in place. Its digest is its name in claims, in markers, in etcd and on every node,
and each reader checks it. Deleting it at the upgrade would take away the only models to roll back to.

**Since 0.8.0** the [conversion](../conversion.md) finds such manifests, and `status` lists their generations as a problem until they are forgotten. The test goes by that list.

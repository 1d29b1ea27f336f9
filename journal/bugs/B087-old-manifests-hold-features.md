# B87: manifests of releases before 0.4.0 keep sample users' features (open)

**Found by** a model reading the project's records.

**How it showed**. Their known answers hold eight sample users' weights and features in clear, in the store and on nodes, until
the clean-up deletes them.

**Cause**. Those releases made known answers from the sample.

**Fix**. None. Publishing five further models pushes most of them out, but a model that was rolled back to, or that served for six
hours, stays until another takes its place.

**Test**. `test_no_sample_users_weights_outlast_the_first_publish_after_an_upgrade`, an expected failure.

**Cost**. None.

**What failed**. A manifest cannot be scrubbed in place. Its digest is its name in claims, in markers, in etcd and on every node,
and each reader checks it. Deleting it at the upgrade would take away the only models to roll back to.

# B534: a NaN in a feature that the tower does not use was refused

**Found by** a model testing the clients and connectors.

**How it showed**. Callers began to send a new feature, with NaN for a missing value. Those requests got `INVALID_ARGUMENT`, though unused features are to be ignored.

**Cause**. `ValidateRequest`, which knows no tower, checked the values of every feature.

**Fix**. The tower checks the features that it reads before it runs, with the same message. Three things had relied on the old check. `floats` that repeat `doubles`,
as the Python client sends them, may now repeat a NaN. A Parquet sample keeps a NaN in a list, which it had turned into a null. A trial counts a feature that is not
finite as a form of its own, so a staged tower that would refuse a rare NaN is held.

**Test**. `test_a_feature_must_be_finite_only_once_a_tower_reads_it`, `LeavesTheValuesOfFeaturesToTheTower`, `HasARareRequestWithAFeatureThatIsNotFinite` and
`KeepsAFeatureOfParquetThatIsNotFinite`, which fail without the fix. Two tests had taken the refusal for granted. `RefusesMalformedRequests` now has a NaN that its
`floats` or `doubles` contradict, and `test_a_key_that_a_client_chose_is_told_to_that_client_alone` gets its refusal by a feature of two types.

**Cost**. None measured. Gateways of earlier releases refuse such a request until they are upgraded.

**What failed**. At first only the documents were changed, which weakened the promise.

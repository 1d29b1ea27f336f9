# B206: a feature named `weights` was ignored

**Found by** a model testing the clients and connectors.

**How it showed**. Sample and requests sent float64 weights as a feature of that name, and the tower got ones.

**Cause**. The standard name was matched before the sample's features were looked at.

**Fix**. The feature comes first. If the sample has both, `publish` asks.

**Test**. `test_a_feature_may_be_named_weights`, which failed before.

**Cost**. None.

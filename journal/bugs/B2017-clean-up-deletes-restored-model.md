# B2017: the clean-up deleted a restored model's serving generation

**Found by** a model testing the operator's tools.

**How it showed**. A copy lacked `default/models/wide`, and had all else. `wide` served, and lost its files at the next clean-up.

**Cause**. The clean-up knew models by that folder, and nodes by the lineup.

**Fix**. It goes by both, and `recover` registers each model of the lineup. Nothing is cleaned up in a store that lacks etcd's lineup, or any model's floor.

**Test**. `Models.OneThatOnlyTheLineupNamesKeepsItsFiles`.

**Cost**. None.

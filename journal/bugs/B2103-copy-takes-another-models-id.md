# B2103: a publish through a copy of the store took another model's id

**Found by** a model testing the operator's tools.

**How it showed**. It was withdrawn after 25 s. From then on `status` had no shard of the other model ready, though it answered in full.

**Cause**. All models draw on one sequence of ids, but a claim went only by the store and by its own model's record and markers.

**Fix**. It goes by those of every model. With several models, a command also compares the store's stamp with the leader's before it claims an id.

**Test**. `Models.AnIdIsUsedUpByAnyModelsMarker`, and the test of [B2070](B2070-adopt-store-knows-one-model.md).

**Cost**. A few more reads for each publish.

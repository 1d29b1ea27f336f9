# B2507: two different checkpoints of 0.7.0 passed as a sealed pair

**Found by** a model testing the clients and input files.

**How it showed.** Only the item job's module had an unsaved table. The pair went live as sealed, with a recall of 0.70.

**Cause.** For a model with no such part and no two tensors of one size, the new id equalled the former. Its seal then passed for one of 0.6.0, which matches any model with the same saved tensors.

**Fix.** The new id has a prefix, so it is never a former one. Marking the seal would not have mended uploads, whose tags have only the id.

**Test.** `test_no_id_is_another_models_former_one`, which failed before.

**Cost.** The id now changes for every model. Seals of 0.6.0 match by the former one.

# B2659: a stale tensor that was computed from the weights is in no seal

**Found by** a model testing the fix of B2658.

**How it showed.** An item job read `emb.weight[ids]` of an embedding with `weight_norm`, which only a call of the layer renews. Checkpoint 1's items went live with checkpoint 2's tower, with a recall of 0.71.
So did a table that `__init__` had derived from a parameter. 0.6.0 has both. Before the fix of B2658, some such jobs were refused by accident, with the sound ones.

**Cause.** The id leaves out tensors that have a `grad_fn`, since a trainer's last loss and attention weights are such tensors.

**Not fixed.** It was found after the last change to the product, so nothing was tried. The guard could refuse an operation on a module's attribute that had a `grad_fn` before the call.

**Test.** `test_a_table_that_was_derived_from_earlier_weights_is_refused` is expected to fail. It needs PyTorch, which CI lacks.

**In 0.8.0.** Fixed by [seals made from files](../seals-from-files.md). A table that `__init__` derives follows the new process's random weights, and so does not reproduce the trainer's vectors. The test passes.

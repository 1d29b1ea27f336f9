# B2658: a module with `weight_norm`, pruning or kept attention weights was refused at its second checkpoint

**Found by** a model testing the fix of B2655, which caused it.

**How it showed.** A worker's sound second export was refused for `Linear.weight`, though its own code cached nothing.

**Cause.** PyTorch refuses to copy a tensor that has a `grad_fn`, so the check of B2512 had no copy. Before B2655 it was skipped for all such modules, and sealed their stale tables.

**Fix.** Within `embed_rows`, such a tensor is copied without its history. `write_tower` still needs a model that `deepcopy` takes, as the manual says.

**Test.** `test_a_module_that_keeps_a_tensor_of_its_training_is_checked`, which failed before. It needs PyTorch, which CI lacks.

**Cost.** The refusal had caught some jobs of B2659 by accident.

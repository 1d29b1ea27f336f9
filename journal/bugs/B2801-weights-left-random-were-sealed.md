# B2801: Weights that `load` left random were sealed

**Found by** a model trying careless uses of seals on a running cluster.

**How it showed.** Buckets for unknown ids were not saved, so each process drew its own. Uploads passed as sealed, and 0 of 20 were in their viewer's top 20, against 20 in the trainer. In 0.7.0 two such loads had different ids.

**Cause.** Only the sampled vectors tied a load to the trainer, and no sampled item used those weights.

**Fix.** `finish_checkpoint` compares the float weights of two fresh loads, and records if they differ. Each job of such a checkpoint makes every row and the tower from two loads, and refuses what differs. Refusing the checkpoint itself would also refuse a sound model whose training head is not saved. Always loading twice would double every job's memory.

**What remains.** Unsaved weights that are the same in both loads, as from a fixed seed or in a global, still show only in the sample. So do random integers, which the comparison of weights skips.

**Test.** `test_weights_that_load_leaves_random_reach_no_row` and `test_weights_that_load_leaves_random_reach_no_tower`.

**Cost.** Two more loads in `finish_checkpoint`, not timed. Where they differ, an item job needs twice the memory and time.

# B2202: `forget` left a generation's files on the nodes if a withdrawn one shared them

**Found by** a model testing the operator's tools.

**How it showed.** A bad export was rolled back, published again, held and aborted. After `forget`, every node still had its files.

**Cause.** Nodes cleaned only up to the forgotten id, and the aborted generation's folder linked to the same files.

**Fix.** They clean every folder that is neither in use nor kept for a rollback.

**Test.** `test_forget_clears_the_nodes_of_files_that_a_withdrawn_generation_shared`.

**Cost.** None.

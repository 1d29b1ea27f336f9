# B806: a rolled-back model went live with other padding

**Found by** a model stressing the rollout.

**How it showed.** Once its files were gone, the same weights and vectors were acknowledged under a new name with `--padding left`.

**Cause.** The model's digest covered its graph and ports, even where they changed no vector.

**Fix.** A run's record keeps [its weights' digests and some answers](../proofs-and-guesses.md#knowing-a-model-again), and the graph's digest is deleted.

**Test.** `test_a_rolled_back_model_is_known_among_other_items_once_its_files_are_gone` and `test_a_rolled_back_checkpoint_is_known_whatever_its_name_and_vectors`.

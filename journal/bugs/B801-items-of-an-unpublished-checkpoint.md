# B801: a tower passed with the items of a checkpoint that was never published (open)

**Found by** a model trying the product as a new user would.

**How it showed**. Four models of four passed with the item vectors of the checkpoint before. So did catalogs without a 16th of their items, or without every new one.

**Cause**. `publish` knew stale rows only by comparing them with runs that it had seen, and lost ones only by their views.

**Fix**. [Seals](../seals.md). A catalog that was short before its job read it is for `--expect-items`.

**Test**. `tests/test_sealed_items.py` and `tests/test_sealed_pairs.py`. They train a numpy model, and four PyTorch models too where that is installed.

**Cost**. Pipelines must seal their exports, or give `--unsealed` and stay open to this.

**What is left.** Unsealed items of a checkpoint that was never published look like those of sound training: `test_a_faulty_export_is_stopped[B801]`.
[Most guesses of 0.5.0 are back](../proofs-and-guesses.md#unsealed-exports).

# B2506: rows were sealed after a module's vocabulary had changed during the job

**Found by** a model testing the clients and input files.

**How it showed.** A vocabulary, or a dictionary of tensors, was replaced between two batches. The pair went live as sealed, with a recall of 0.81.

**Cause.** Since B2440, only attributes that are themselves tensors were compared between batches.

**Fix.** The identity, length and first entries of each container and encoder are compared too. If any differ, all unsaved parts are compared in full.
A change in place to a few later entries of a large table still goes unseen, as does one that another thread makes while `embed` runs. [B2025](B2025-rows-tagged-before-the-check.md) stays open for that.

**Test.** `test_a_modules_tables_may_not_change_between_batches`, which failed before.

**Cost.** A look at each layer's containers for each batch.

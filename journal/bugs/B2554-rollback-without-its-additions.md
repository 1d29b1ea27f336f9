# B2554: `keep` and `rollback` took a generation whose additions had been trimmed

**Found by** a model testing the operator's tools.

**How it showed.** Another model's manifest was lost, so the clean-up deleted no files. The trimmer went on. A rollback to a generation that was no longer listed then served none of its run's five additions.

**Cause.** Both commands took the presence of the files to mean that the generation was whole.

**Fix.** For a generation that is neither serving nor listed, they refuse if its own run is trimmed beyond its position. What they cannot read refuses nothing.

**Test.** `OnlyAGenerationWhoseOwnAdditionsAreTrimmedCannotServeAgain`, and `test_a_generation_whose_additions_are_trimmed_is_neither_kept_nor_rolled_back_to`, which queues the trim itself.

**Cost.** A few more reads of etcd. Such a refusal leaves a canary running, and a trim that lands between the check and the staging is not seen.

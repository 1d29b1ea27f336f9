# B2554: `keep` and `rollback` took a generation whose additions had been trimmed

**Found by** a model testing the operator's tools.

**How it showed.** Another model's manifest was lost, so the clean-up deleted no files. The trimmer went on. A rollback to a generation that was no longer listed then served none of its run's five additions.

**Cause.** Both commands took the presence of the files to mean that the generation was whole.

**Fix.** For a generation that is neither serving nor listed, they refuse if its own run is trimmed beyond its position. What they cannot read refuses nothing.

**Test.** `OnlyAGenerationWhoseOwnAdditionsAreTrimmedCannotServeAgain`, and `test_a_generation_whose_additions_are_trimmed_is_neither_kept_nor_rolled_back_to`, which queues the trim itself.

**Cost.** A few more reads of etcd. Such a refusal leaves a canary running.

**What was left in 0.7.0.** A trim that lands between the check and the staging is not seen, and the rollback then serves without those additions. `keep` has the same window.
It takes a generation that has been unlisted for six hours and still has its files.

| Option, not built | Why not |
|---|---|
| Checking again after the staging | The rollback may serve by then. And the leader may have passed a trim that it has not yet written. |
| Holding the rollback in the controller | Every rollback would wait for the item log. |
| Refusing each unlisted generation with additions | It refuses sound rollbacks. |
| Writing a trim only if no model's record has changed since `CheckTrim`, and staging only if the log is not trimmed further | This would close it. It changes both transactions, and there was no time to test that. |

**Fixed in 0.8.0** by the [inventory](../inventory.md). A trim needs a recorded release, and `rollback` and `keep` compete with that release for one version. The check above is gone.
`Retention.ARollbackThatAReleaseOvertakesIsRefusedAndNeverServes` and its neighbours put the one inside the other. `tests/test_fresh_gap.py` shows both sides on a cluster.

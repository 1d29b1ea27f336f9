# B808: a dry run passed an export that would be held

**Found by** a model running a pipeline as a new user.

**How it showed.** `publish --dry-run --json` exited 0 and said `checked`.

**Cause.** Doubts were only printed, and the holds for size, zeros, a rollback and an older model were left to the controller.

**Fix.** `publish` calls the controller's own rules on the manifests, and a dry run fails with the outcome `held`. We did not keep the exit status at 0, since that is all that most pipelines read. Holds that depend on live traffic are not foreseen.

**Test.** `test_a_dry_run_fails_on_an_export_that_would_be_held` and `test_an_older_model_is_held_though_it_was_calibrated_again`.

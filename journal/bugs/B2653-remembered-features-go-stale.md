# B2653: features that a module remembers as lists of floats go stale with its weights

**Found by** a model testing the fix of B2632, which caused it.

**How it showed.** A worker kept each video's raw features by id, and loaded the next checkpoint. Its sound exports and uploads were refused, until it cleared them. 0.6.0 took them.

**Cause.** They have the form of remembered vectors, so they count toward the checkpoint id once the weights change.

**Not fixed.** Undoing B2632 would let stale vectors go live, which is worse. Leaving such lists to the check of B2512 alone would miss those that the first batch does not touch. Neither was built.

**Test.** `test_features_that_are_remembered_as_lists_do_not_go_stale` is expected to fail.

**In 0.8.0.** Gone with the inspection of models: see [seals made from files](../seals-from-files.md). `test_embed_may_use_up_its_batch_and_keep_masks_and_counts` replaces the tests.

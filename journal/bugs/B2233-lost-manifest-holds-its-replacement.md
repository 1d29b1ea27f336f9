# B2233: with the serving manifest lost, another model's additions hold its replacement, fixed in part (open)

**Found by** a model testing the fix of [B2001](B2001-publish-drops-additions-of-an-earlier-run.md).

**How it showed.** The same export, published again to mend the loss, was held for `fresh-gap` over a video that only a second model ever had.

**Cause.** Without the manifest, nothing tells which added videos the serving catalog has, so all count.

**Fix.** The model's log of generations says which runs it has had, and only additions to those count. Counting none would let a slow export drop videos unheld.
If the name of one of its runs is lost too, all count as before.

**What is left.** A model testing the fix showed that it let a slow export drop an upload from before its model existed. So it now applies only to the model that had the cluster's first generation.
`test_a_lost_catalog_may_have_what_was_added_before_its_model` failed before that, and `test_a_lost_catalog_has_nothing_that_another_model_got_later` is expected to fail.

**Test.** `test_another_models_addition_holds_no_replacement_of_a_lost_manifest`, which failed before.

**Cost.** None while the manifest is whole.

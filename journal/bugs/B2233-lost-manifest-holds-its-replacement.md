# B2233: with the serving manifest lost, another model's additions hold its replacement

**Found by** a model testing the fix of [B2001](B2001-publish-drops-additions-of-an-earlier-run.md).

**How it showed.** The same export, published again to mend the loss, was held for `fresh-gap` over a video that only a second model ever had.

**Cause.** Without the manifest, nothing tells which added videos the serving catalog has, so all count.

**What was tried.** Each way of counting fewer additions let a slow export drop a video unheld.

| Attempt | What it dropped |
|---|---|
| Counting only additions to runs that the model has had | An upload from before the model existed. `test_a_lost_catalog_may_have_what_was_added_before_its_model` shows it. |
| The same, only for the model with the cluster's first generation | An upload to the other model that a later export had ([B2570](B2570-lost-manifest-let-an-export-drop-an-addition.md)). So this is undone. |
| Counting only additions from before the lost generation was staged (not built) | A catalog can have a video before any writer adds it. With the manifest whole that export is held, and its log is the same as in the case that should pass. |

**Fix.** Only the lost catalog's ids can tell the cases apart. The [inventory](../inventory.md) names their files too, so the hold reads them without the manifest.

**Tests.** `test_another_models_addition_holds_no_replacement_of_a_lost_manifest` and `test_a_lost_catalog_has_nothing_that_another_model_got_later`, which failed before.

# B2233: with the serving manifest lost, another model's additions hold its replacement

**Found by** a model testing the fix of [B2001](B2001-publish-drops-additions-of-an-earlier-run.md).

**How it showed.** The same export, published again to mend the loss, was held for `fresh-gap` over a video that only a second model ever had.

**Cause.** Without the manifest, nothing tells which added videos the serving catalog has, so all count.

**Fix.** The model's log of generations says which runs it has had, and only additions to those count. Counting none would let a slow export drop videos unheld.
If the name of one of its runs is lost too, all count as before.

**Test.** `test_another_models_addition_holds_no_replacement_of_a_lost_manifest`, which failed before.

**Cost.** None while the manifest is whole.

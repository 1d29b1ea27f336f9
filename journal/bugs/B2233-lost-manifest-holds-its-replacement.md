# B2233: with the serving manifest lost, another model's additions hold its replacement (open)

**Found by** a model testing the fix of [B2001](B2001-publish-drops-additions-of-an-earlier-run.md).

**How it showed.** The same export, published again to mend the loss, was held for `fresh-gap` over a video that only a second model ever had.

**Cause.** Without the manifest, nothing tells which added videos the serving catalog has, so all count.

**Fix.** None. Counting none would let a slow export drop videos unheld. `genpin accept` ends the hold. Telling other models' runs from this one's, by the log of generations, was not tried.

**Test.** `test_another_models_addition_holds_no_replacement_of_a_lost_manifest` is an expected failure.

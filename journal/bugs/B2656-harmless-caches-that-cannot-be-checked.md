# B2656: a harmless cache is refused if the model's copy cannot run without it

**Found by** a model testing the fix of B2651, which caused it.

**How it showed.** A second export was refused where two layers shared a dictionary of masks, or where a buffer of over a million values had been filled once. The refusal names the cache, and clearing that ends it.

**Cause.** The copy gives each layer a dictionary of its own, and lacks so large a buffer. So it raises. Since B2655, a module or a batch that allows no copy, such as an open `.npz` file, is refused too.

**Not fixed.** To pass what cannot be checked brings back B2651 and B2655, which are wrong answers. A more faithful copy was not tried.

**Test.** `test_layers_may_share_a_cache_of_masks` is expected to fail.

**In 0.8.0.** Gone with the inspection of models: see [seals made from files](../seals-from-files.md). `test_embed_may_use_up_its_batch_and_keep_masks_and_counts` replaces the tests.

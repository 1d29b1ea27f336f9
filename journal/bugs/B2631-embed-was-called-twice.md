# B2631: `embed_rows` sealed the vectors of a second call of `embed`

**Found by** a model testing the fixes to the clients and input files.

**How it showed.** A module kept its last attention weights, and `embed` took each video's features out of a dictionary. In a second export, the first batch went live without its features.

**Cause.** The fix of B2512 ran the copy without caches first, and sealed what the model gave afterwards. It ignored the difference if that call had overwritten the kept tensor.

**Fix.** The model runs first, and those vectors are sealed. The copy runs only if a cache from earlier weights is still there. It is made beforehand, so that it lacks what the first call derives from that cache.

**What remains.** Beside a harmless cache that stays, such as a mask, `embed` is still called twice. If it uses up its input, the job is refused or runs out of input, until the cache is cleared.
Without that call B2512 would return, which is a wrong answer.

**Test.** `test_the_check_for_stale_caches_never_changes_the_vectors`, which failed before. `test_embed_may_use_up_its_input_beside_a_cached_mask` shows the rest.

**Cost.** This fix caused B2651.

**In 0.8.0.** Gone with the inspection of models: see [seals made from files](../seals-from-files.md). `test_embed_may_use_up_its_batch_and_keep_masks_and_counts` replaces the tests.

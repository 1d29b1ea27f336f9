# B2511: a module's mapper that counts or remembers changed the checkpoint id

**Found by** a model testing the fixes to the clients and input files.

**How it showed.** An `IdMapper` counted unknown ids. A service's first upload was confirmed, and all later ones were refused.

**Cause.** The fix of B2427 made the tables in such objects count, but only a layer's own attributes were watched for what it caches.

**Fix.** The attributes of its look-ups are watched as its own are, also in a dictionary, list or tuple of up to 64.

**What remains.** One in a deeper or larger container, or in a named tuple, still changes the id, so later rows are refused. To find those, each batch would have to walk all of a module's tables.

**Test.** `test_nor_does_what_its_look_ups_count_or_remember`, which failed before. Its last two cases show the rest.

**Cost.** A look-up's small tables are copied for each batch.

**In 0.8.0.** Gone with the inspection of models: see [seals made from files](../seals-from-files.md). `test_embed_may_use_up_its_batch_and_keep_masks_and_counts` replaces the tests.

# B2443: with the serving files damaged, the hold for `small` miscounted

**Found by** a model testing the fixes to publishing and the clients.

**How it showed.** 1,000 videos replaced 4,000 unheld, if 3,000 of those were added. And after a large takedown, the very export that served was held.

**Cause.** Without a comparison the hold went by the manifest's bare count, and since B2438 took takedowns off only the export's.

**Fix.** It then counts the additions, and takedowns on both sides.

**Test.** `test_sizes_are_compared_alike_if_the_serving_files_are_lost`, which failed before.

**Cost.** None.

# B2652: one new video turned the check for stale caches off

**Found by** a model testing the fixes to seals.

**How it showed.** A module remembered its vectors by id, and the next checkpoint's first batch had one new video. The other 3,999 went live with their old vectors, and a recall of 0.70.

**Cause.** A cache stopped being stale with any change, and the new video's entry was one.

**Fix.** A list or dictionary that has only grown stays stale. A model testing this found that the next checkpoint then took its old entries for part of the model. The first record of a cache now stands.

**What remains.** A cache that is changed in place passes for a renewed one: a full one that drops an entry for the new one, or a table that gains a row. To call those stale would check every scratch buffer, and was not tried.

**Test.** `test_a_stale_cache_that_grows_is_refused` and `test_a_cache_stays_stale_through_a_checkpoint_that_only_adds_to_it` failed before. `test_a_stale_cache_that_drops_an_entry_for_a_new_one_is_refused` shows the rest.

**Cost.** `embed` is called twice for the first batch while such a cache is left. A list that the module refills for each batch can pass for one, so B2631 applies to it. This fix caused B2657.

**In 0.8.0.** Fixed by [seals made from files](../seals-from-files.md), since no process loads a second checkpoint. The test is now `test_no_cache_outlives_its_checkpoint`, with the case "the last 300".

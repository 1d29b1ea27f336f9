# B2652: one new video turned the check for stale caches off

**Found by** a model testing the fixes to seals.

**How it showed.** A module remembered its vectors by id, and the next checkpoint's first batch had one new video. The other 3,999 went live with their old vectors, and a recall of 0.70.

**Cause.** A cache stopped being stale with any change, and the new video's entry was one.

**Fix.** A list or dictionary that has only grown stays stale.

**Test.** `test_a_stale_cache_that_grows_is_refused`, which failed before.

**Cost.** `embed` is called twice for the first batch while such a cache is left.

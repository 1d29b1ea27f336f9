# B2402: a request that the canary had refused was answered below its `min_generation`

**Found by** a model testing the fixes for canaries.

**How it showed.** Both towers were killed 10 ms apart. A request with the canary's `min_generation` got an answer of the stable generation.

**Cause.** Such a request is tried on the stable tower, to see whose fault it is. The check that it gets no answer there ran only while the canary was loaded.

**Fix.** It runs while there is a canary. The same mistake made `currency.canary` 0 on such a gateway, which was found by reading, and is mended too.

**Test.** `test_what_a_lost_canary_has_refused_is_not_answered_below_its_min_generation` failed without the fix.

**Cost.** None.

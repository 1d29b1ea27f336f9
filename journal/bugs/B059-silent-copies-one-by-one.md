# B59: with many silent copies, a costly request timed out

**Found by** a model testing the request path.

**How it showed.** Eight copies fell silent, and a request for 1,000 items got no answer in place of a partial one.

**Cause.** Only a copy that owed a reply could be found silent, and costly frames are hedged slowly.

**Fix.** When such a frame is overdue, the idle copies of its set are pinged.

**Test.** `ScatterTest.CopiesThatFallSilentTogetherAreFoundWithoutAScanForEach`, which failed before.

**Cost.** None.

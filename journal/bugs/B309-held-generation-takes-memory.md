# B309: a generation that did not fit took the serving one's memory

**Found by** a model testing earlier fixes.

**How it showed.** While a generation was held for memory, the serving tower refused histories that it had answered before.

**Cause.** Since [B104](B104-requests-pass-limit.md) requests make way for a load that fits by the estimate. The check of the real use could
still refuse it.

**Fix.** Nothing is set aside for a copy that is short of memory or waits for a retry.

**Test.** `KeeperTest.NothingIsSetAsideForAGenerationThatFitsOnlyByTheEstimate`, which fails without the fix.

**Cost.** None.

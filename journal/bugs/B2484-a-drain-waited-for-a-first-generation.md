# B2484: a drain waited for another model's first generation that nobody could load

**Found by** a model testing the fixes to placement. The fix of B2341 caused it, and no release has it.

**How it showed.** While a second model's first generation waited for memory, `drain` never returned, though the replica had handed over all that served.

**Cause.** A stand-in for a first generation keeps its shard, even unloaded, while no owner can load it. Any shard that was leaving passed for such a one. The way out needs a failure on the replica's own shards, and a drained replica has none.

**Fix.** A drained replica is never chosen as a stand-in, so it no longer counts as one. It still keeps a staged copy that it has loaded, as the commit may count on that.

**Test.** `TightMemory.ADrainDoesNotWaitForAFirstGenerationThatNobodyLoads` fails without the fix.

**Cost.** None.

# B2341: a second model's first generation gets no stand-in (open)

**Found by** a model testing the fix of B2084.

**How it showed.** With one copy of each shard, and one replica's disk too small, the first publish of a model waited until its timeout. The wait named the disk.

**Cause.** Only floors and canaries get stand-ins, and only the leading model's first generation can fail a replica.

**Fix.** None yet. It must not simply count as serving, or it would take other models' spare copies.

**Test.** `TightMemory.ASecondModelsFirstGenerationStillGetsNoStandIn` is expected to fail.

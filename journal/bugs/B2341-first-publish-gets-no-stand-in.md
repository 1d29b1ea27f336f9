# B2341: a second model's first generation gets no stand-in

**Found by** a model testing the fix of B2084.

**How it showed.** With one copy of each shard, and one replica's disk too small, the first publish of a model waited until its timeout. The wait named the disk.

**Cause.** Only floors and canaries get stand-ins, and only the leading model's first generation can fail a replica.

**Fix.** A further model's first generation gets a stand-in for each shard that no owner can load. It does not count as serving: it takes only memory that no rollout needs, and never another model's spare copy.
A replica that has failed on its own shards of it is not chosen, so a broken export moves nothing.

**Tests.** `TightMemory.ASecondModelsFirstGenerationGetsAStandIn` and `test_a_second_models_first_publish_gets_past_a_full_disk` fail without the fix. The two tests after the first have its end and its bounds. One fails without the fix, and the other if a stand-in may take a rollout's memory.
No unit test or simulation of several models fails without the clause of `Handover::MustKeep` that keeps such a stand-in while it loads.

**Cost.** None. If no replica has such memory, the publish waits as before, and names the fault.

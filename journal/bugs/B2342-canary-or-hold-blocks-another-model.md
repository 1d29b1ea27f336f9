# B2342: one model's canary or held generation takes the room for every rollout (open)

**Found by** a model testing the fix of B2209.

**How it showed.** Replicas had room for two models and one rollout. One model's canary blocked the other's rollback, and its held generation the other's publish. The wait did not name them.

**Cause.** A canary serves, so not even its spare copies give way to what is staged. `Rank` orders publishes by id, held or not.

**Fix.** None yet. Ending the canary, or aborting the held generation, lets the rollout go on.

**Test.** `TightMemory.AnotherModelsCanaryOrHeldGenerationStillBlocksARollout` is expected to fail.

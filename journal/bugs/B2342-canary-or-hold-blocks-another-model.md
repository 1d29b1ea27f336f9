# B2342: one model's canary or held generation takes the room for every rollout, fixed in part (open)

**Found by** a model testing the fix of B2209.

**How it showed.** Replicas had room for two models and one rollout. One model's canary blocked the other's rollback, and its held generation the other's publish. The wait did not name them.

**Cause.** A canary serves, so not even its spare copies give way to what is staged. `Rank` orders publishes by id, held or not.

**Fix.** A held publish ranks last, so nodes unload it for another rollout and load it again afterwards. Once it is accepted it has its old rank.
A wait for memory that another model's canary or rollout has now names it, and the commands that end it.

**Tests.** `TightMemory.AHeldGenerationRanksBehindOtherRolloutsUntilItIsAccepted`, `StatusView.NamesTheOtherModelThatHasARolloutsMemory` and `test_a_held_generation_makes_room_and_a_canary_that_has_it_is_named`.
The first fails without the rank, the second without the name, and the third without either.

**Cost.** While a held generation is unloaded, `status` names the reasons for its hold, but not their figures.

**What remains.** A canary keeps its room. To unload it would end one model's experiment for another's rollout, which is an operator's choice. Its spare copies alone would leave both the canary and the rollout without one.
`TightMemory.AnotherModelsCanaryStillBlocksARollout` is expected to fail.

# B2612: the advice for a hold without memory did not name its model

**Found by** a model testing the second fix of B2485, which caused it.

**How it showed.** `status --model wide` advised `genpin accept 2` or `genpin abort`. Both went to `default`, whose own rollout that `abort` could have ended.

**Cause.** The controller's texts pass through `NamingModel`, and the one that `status` appends did not.

**Fix.** It does now.

**Test.** `StatusView.AHeldGenerationThatHasLostItsMemoryIsStillShownAsHeld` and `test_a_held_generation_makes_room_and_a_canary_that_has_it_is_named`.

**Cost.** None.

# B2485: filling a gap did not end the hold of a generation that had lost its memory

**Found by** a model testing the fixes to placement, after the fix of B2342.

**How it showed.** With memory for one rollout, a publish that was held for `fresh-gap` gave way to another model's older held generation. Its gap was filled, and it never served.

**Cause.** A held generation goes last for memory, and the controller lifted the hold only of one that was loaded.

**Fix.** If `fresh-gap` is its only objection and the gap is known to be filled, the hold is lifted while it waits to be loaded too. It is then judged anew before its commit.

**Test.** `Rollout.AFilledGapEndsTheHoldOfAGenerationThatHasLostItsMemory` fails without the fix.

**Cost.** Such a generation is loaded twice.

**A second fix.** While it had no memory, `held_for` was empty and `genpin_rollout_held` was 0, so nobody learnt that it waited for an operator. Now both show the hold, and the wait names the `accept`. Its `wait_reason` stays `nodes`.
`StatusView.AHeldGenerationThatHasLostItsMemoryIsStillShownAsHeld` and `test_a_held_generation_makes_room_and_a_canary_that_has_it_is_named` failed without that.

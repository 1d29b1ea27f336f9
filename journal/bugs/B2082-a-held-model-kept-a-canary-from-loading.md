# B2082: another model's held generation kept a new gateway from loading a canary

**Found by** a model testing canaries and models.

**How it showed.** Without controllers, the gateway still refused everything after 70 s.

**Cause.** Staged generations load one at a time. The held one had the turn, and waited for a controller's order.

**Fix.** Canaries load right after the floors, and take no turn.

**Test.** `test_another_models_held_generation_keeps_no_canary_from_loading`.

**Cost.** None.

**What failed.** At first a canary on its way did not hold the others back. A model testing the fix found that a held generation then took its memory. `KeeperTest.NoStagedGenerationLoadsWhileACanaryIsOnItsWay` covers that.

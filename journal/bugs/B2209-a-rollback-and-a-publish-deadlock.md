# B2209: a rollback and another model's publish wait for each other's memory (open)

**Found by** a model testing the fleet.

**How it showed.** With memory for two models and one rollout, both were still stuck after 100 s.

**Cause.** A rollback changes the order in which staged generations load, and the one that is put back keeps what it has.

**Fix.** None yet.

**Test.** `KeeperTest.ARollbackStillWaitsForTheMemoryOfAnotherModelsRollout` is expected to fail.

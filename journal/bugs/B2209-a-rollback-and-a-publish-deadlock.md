# B2209: a rollback and another model's publish wait for each other's memory (open)

**Found by** a model testing the fleet.

**How it showed.** With memory for two models and one rollout, both were still stuck after 100 s.

**Cause.** A rollback changes the order in which staged generations load, and the one that is put back keeps what it has.

**Fix.** If the first in turn lacks memory, a later one that is only partly loaded lets go, once. Both rollouts of the case then ended in 27 s.

**Test.** `APartlyLoadedGenerationMakesWayForAnEarlierTurn`.

**Cost.** Those shards are loaded again, from the disk.

**What is left.** One that is whole on a node stays, since the node cannot tell whether its cutover is under way. If each rollout is whole on different nodes, they still wait. `KeeperTest.ARollbackStillWaitsForTheMemoryOfAnotherModelsRollout` is expected to fail.

# B2209: a rollback and another model's publish wait for each other's memory

**Found by** a model testing the fleet.

**How it showed.** With memory for two models and one rollout, both were still stuck after 100 s.

**Cause.** A rollback changes the order in which staged generations load, and the one that is put back keeps what it has.

**Fix.** All nodes order generations by one `Rank`, and a staged one gives way to any earlier one that lacks memory and would then fit. It first stops reporting its copies as ready for 7 s.
A cutover that had counted on them is heard of by then, and they stay. [Placement under tight memory](../placement-under-tight-memory.md) has the mechanism.

**Test.** `KeeperTest.ALoadedPublishMakesWayForAnotherModelsRollback`, `APublishThatIsCommittedAsItIsAboutToMakeWayStays` and `AStagedGenerationMakesWayForAnotherModelsCanary`. All failed without the fix.

**Cost.** Such a rollback takes 7 s longer, and the publish is loaded again, from the disk.

**What failed.** At first only a generation that was partly loaded gave way, and only once. If each rollout was whole on different nodes, both still waited.

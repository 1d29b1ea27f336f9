# B310: a lost serving tower was not loaded again behind a staged one

**Found by** a model testing earlier fixes.

**How it showed.** With a held generation loaded, one SIGKILL to the serving host made the gateway refuse everything until the hold ended.

**Cause.** The serving tower's peak did not fit beside the staged one, which was never given up.

**Fix.** A gateway that lacks memory for its floor unloads the staged generation, once for each loss.

**Test.** `KeeperTest.AStagedTowerMakesWayEachTimeThatTheServingOneIsLost`, which fails without the fix.

**Cost.** None.

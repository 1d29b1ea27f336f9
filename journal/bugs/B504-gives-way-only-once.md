# B504: a staged generation made way for a lost tower only once

**Found by** a model testing the core.

**How it showed.** The two did not fit together. The gateway unloaded the staged one, the serving tower's load was killed, and the staged one loaded in the back-off. The gateway
then refused until `abort`.

**Cause.** The fix of B400 gives way only once for the same shortage, so that a floor that never fits does not hold up the staged generation. It took a killed load for that case.

**Fix.** If the floor had its memory after the node gave way, the node does so again. It first waits 4 s, and twice as long each time, so a floor that never loads still
lets the staged generation stay long enough to be committed.

**Test.** `KeeperTest.AStagedTowerMakesWayAgainIfTheLoadThatItMadeWayForWasKilled`, which failed before. With the tester's script the gateway answers again after 8.6 s.

**Cost.** Where the floor never loads and the two do not fit together, the staged generation is loaded a few more times before its cutover.

# B12: a list that was lost during a stream of takedowns was never stored again

**Found by** a model testing the control plane.

**How it showed**. All 24 commands exited 0. Then `takedown list` failed, and a gateway that restarted refused for good.

**Cause**. Controllers read a version only after it was in force, every 500 ms, and stored only an acknowledged one.

**Fix**. Controllers read ahead as gateways do, through the same `TakedownLookahead`, and a command waits up to 8 s for the leader to have read. Any
version that has been in force may be stored again.

**Test**. `TakedownKeeperTest.StoresAgainAVersionThatWasLostAsItCameIntoForce` and `TakedownTest.AChangeWaitsUntilTheLeaderCouldStoreItAgain` failed
before.

**Cost**. A leader that cannot read the list delays each takedown by 8 s. A command whose own version is lost before it is in force fails, and says
so.

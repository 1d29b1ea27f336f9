# B370: a lost tower's reload waited behind a rollback's load

**Found by** a model reading the code.

**How it showed.** Only by reading: the gateway would refuse everything until the rollback's tower had been fetched or loaded.

**Cause.** Only a load in the background ended when the serving tower was lost.

**Fix.** An urgent load ends too, but only once, since the rollback may be what ends a series of such losses.

**Test.** `KeeperTest.ARollbackMakesWayForALostTowerButOnlyOnce`, which fails without the fix.

**Cost.** The rollback's load begins again after the reload.

**What was no fault.** A test waits up to 20 s for `/readyz` to fail after the tower's process is killed. That is only its time limit: in 25 kills it took at most 33 ms. The
process has two threads, and the kernel shows it as ended once the first has, while the other still holds its socket.

# B97: one failed sendmsg could deadlock a gateway's workers

**Found by** a model reading the code.

**How it showed.** Only by reading. Under a filter that fails `sendmsg`, the session took its live host for dead and tried to load the tower
again. Under one that fails `memfd_create`, a tower loaded without a pool.

**Cause.** Any failure to hand a pipe to the host was taken for its death, and the wait for that host, under a lock, had no end. The host
likewise took a pipe that it had no descriptor for as the order to unload.

**Fix.** A host is lost only if its socket has hung up. Any other failure costs that call, with `UNAVAILABLE`. The pool is made by the
gateway, which does not start without it.

**Test.** `TowerFiles.AFailureToAskForARunnerIsNotTheLossOfTheTower` and `WithoutItsPoolOfMemoryATowerIsNotLoaded`, which failed before.

**Cost.** None.

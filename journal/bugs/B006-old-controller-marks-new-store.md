# B6: an old cluster's controller wrote into a new cluster's store

**Found by** a model testing backup, restore and upgrade.

**How it showed**. A lost store was made again at the same URL, as the runbook allowed. The old controller adopted the new takedown version and marked
its own generation there, and both clusters refused every request.

**Cause**. The controller read the store's cluster id once, at its start.

**Fix**. It checks whose store it is after each look at the markers, and before each marker, roster and clean-up. A verdict needs its claim. On a
wrong store it says so in `status`, and gives way. `accept` and `drain` refuse another cluster's `--store` too. The runbook asks for a new prefix.

**Test**. `StoreCopies.NothingIsWrittenToOrLearntFromANewClustersStore` and `AcceptAndDrainRefuseAnotherClustersStore` fail without the checks.

**Cost**. Two reads for each marker and each look.

**What failed**. The check and the write are two calls. So a marker that was held up on its way still reached the new store, and stopped that cluster.
Naming the cluster in a marker's key would stop every node of an earlier release, so its content names it. Nodes and the leader read a marker that is above what they know, and pass over
another cluster's, which a controller then deletes. That costs a node one more read at its start. See `Recovering.AnotherClustersLateMarkerIsPassedOverAndDeleted`.
At first a marker that the clean-up deleted between the listing and the read failed the caller, which `Simulation.CanariesBreakNoPromise` found.

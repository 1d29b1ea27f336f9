# B1082: a zone that was cut off tried every peer before the store

**Found by** [a run on separate machines](../a-thousand-nodes.md), which dropped the packets between one zone's nodes and the others' in a rollout.

**How it showed.** The cutover went on without that zone's replicas, and its gateways answered in part until the cut healed, 40 s later. The store was in reach throughout.

**Cause.** A node went to the store only when every peer had failed it. Each took 5 s, and there were 36 in other zones. A less busy peer elsewhere also came before one in its own zone.

**Fix.** A node copies within its zone whenever a peer there has the file. Once two peers have failed it, it uses only those, or else the store, under the usual cap. That took the partial answers from 481 to 117, all within 10 s of either the cut or the cutover.
Some replicas still took 50 s, since a status forgets the failed peers with each finished copy. So the leader now remembers until the node lacks nothing, or reports a failure. That part has not been run on separate machines.

**Test.** `FetchPlan.AZoneThatIsCutOffReadsTheStoreOnceAndCopiesWithinItself`.

**Cost.** In such a cut the store is read once more for that zone. Otherwise fewer bytes cross zones.

**What failed.** On paper, confining a whole zone once two peers have failed any of its nodes. Under churn that is always so, and every rollout would read the store once for each zone.

**A second case.** The cutover still went on without the zone's replicas if they were slow. Now it waits for a serving replica while some gateway reaches no other copy of its shard.
A first fix raised the quorum. That counts only replicas which most gateways reach, so it missed a cut that goes both ways. `Rollout.ACutoverWaitsForTheOnlyCopyThatAGatewayReaches` has both kinds, and `ACutoverWaitsForAZoneThatIsCutOff` was the expected failure.
If those replicas cannot load at all, the rollout needs `genpin accept --for copies`.

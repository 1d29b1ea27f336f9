# B2714: the scan gave its core to a neighbour of the lowest priority

**Found by** a model running a feed's traffic against release 0.7.0.

**How it showed.** Beside busy processes at nice 19 on the replicas' cores, 24 to 33% of requests were in time. The kernel would give those 1.5% of a core.

**Cause.** A scanning thread yields after each slice, and the kernel then gives whoever waits a whole turn, which is many slices long. [B1360](B1360-loaders-take-most-of-a-busy-core.md) had bounded that only while the replica's own loader runs.

**Options.** Two replicas, a gateway and the load shared six cores, which is where yields help. These are the p99 in ms of two runs each, on a crowded machine. `experiments/admission/yield_switches.patch` has the switches, against 2fc55eb2.

| | Plain, 7,000/s | Feed, 900/s |
|---|---|---|
| Always yield, as it was | 25, 16 | 29, 29 |
| Only while the own loader runs | 68, 12 | 39, 33 |
| By a credit that every yield is paid from | 221, 36 | 26, 37 |

They are noisy, but agree with [an earlier series](../request-path.md) in which the yield mattered most. So the fix had to leave short turns alone.

**Fix.** Yields that return within a millisecond are free, as those to the network do. Longer ones are paid from a credit (`YieldCredit`). A thread earns a 32nd of the time that it scans, and four times what the kernel takes from it unasked.
So an equal neighbour still gets most of its turns between slices, and a batch job a few percent. Beside one, the median was 10 ms, and 12 without.
In three more alternated runs of the feed on those six cores, the median at 800/s was 21, 26 and 22 ms with this rule, and 26, 18 and 42 with every yield. So any difference lies within the noise, and none was sought on 32 cores.

**Test.** `ScanQueueTest.ANeighbourOfTheLowestPriorityDoesNotGetMostOfItsCore`, which compares CPU times, and the tests of `YieldCredit`.

**Cost.** Two more readings of the thread's CPU clock for each slice. Time that the host steals earns credit too, and while the replica loads, a batch job gets what the loader would.

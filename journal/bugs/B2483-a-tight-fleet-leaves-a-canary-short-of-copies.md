# B2483: a tight fleet that loses half of its replicas leaves a canary short of copies

**Found by** a model that ran the simulation of tight memory with 2,500 seeds in place of 400. It has not been shown on real nodes.

**How it showed.** Two seeds failed, each with several models, a canary, and three or four replicas lost at once. In seed 1951 a shard of the canary had no copy 90 s after the last fault, though all would have fitted.
In seed 1565 a move left a shard of the canary one copy of two.

**Cause.** In the first, a replica had to load 32 shards of four generations, and held as many spare copies. It loads by rank and reports one shortage at a time. Placement freed only as much as the lost shard took,
and the replica's own copies of the floors, which were not lost, took that first. So each round of several seconds moved one shard. This showed once the trace listed what each plan waives.

The second was the checker's mistake. In one turn, a replica was let off the copy since two others had it, and then one of those spent its own for a shard that had none. Both plans arrived in the same second, and the checker blamed the move.

**Fix.** For a lost shard, placement frees enough for all that the replica will load before it (`BytesToLoadThrough`). The checker judges a move before the spares that are spent in the same second.

**Cost.** A replica gives up at once the spares that it would have given up round by round.

**Test.** `FleetOfModels.ATightFleetThatLosesHalfOfItsMachinesServesItsCanaryInTime`, which failed before.

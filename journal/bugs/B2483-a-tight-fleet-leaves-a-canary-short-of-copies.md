# B2483: a tight fleet that loses half of its replicas leaves a canary short of copies (open)

**Found by** a model that ran the simulation of tight memory with 2,500 seeds in place of 400. It has not been shown on real nodes.

**How it showed.** Two seeds failed, each with several models, a canary, and three or four replicas lost at once. In seed 1951 a shard of the canary had no copy 90 s after the last fault, though all would have fitted.
In seed 1565 a move left a shard of the canary one copy of two.

**Cause.** Not established. In the first, the shard's owner still held eight spare copies of another model, and its plan changed every few seconds.

**Fix.** None. We only read the traces.

**Test.** `FleetOfModels.ATightFleetThatLosesHalfOfItsMachinesStillShortensACanary` is expected to fail.

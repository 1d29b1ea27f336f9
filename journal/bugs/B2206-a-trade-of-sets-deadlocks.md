# B2206: with several models, two replicas that trade sets wait for each other (open)

**Found by** a model testing the fleet.

**How it showed.** Four models had the memory that the controller demands. A trade for the sake of zones never ended, and held the next publish.

**Cause.** A trade is taken to fit whenever nothing is staged, but it holds every model twice. A leaving shard is kept for all models until all have successors.

**Fix.** None yet.

**Test.** `Placement.ATradeOfSetsStillNeedsRoomForEveryModelTwice` is expected to fail.

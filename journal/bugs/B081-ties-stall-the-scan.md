# B81: new users stalled the cluster if every item had the same first coordinate

**Found by** a model testing the request path.

**How it showed.** A new user took 15 times as long as another, and most of all traffic ran out of time. Many equal
vectors did the same.

**Cause.** Along a constant axis all items tie. Each was scored exactly, and the hits were sorted again after every 100.

**Fix.** The direction of B36, along which items differ. A tie whose id is above the last one kept is dropped without a
sort.

**Test.** `SearchTest.AZeroVectorIsCheapWhicheverCoordinateIsConstant`, which failed before.

**Cost.** None. Equal vectors that head an answer are still scored one by one.

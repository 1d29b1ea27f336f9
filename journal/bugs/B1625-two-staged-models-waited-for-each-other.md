# B1625: a node fetched neither of two staged generations

**Found by** the independent record of a cluster under faults.

**How it showed.** A gateway came back with an empty disk while two models each had a generation staged. It fetched neither for 27 s, until one was withdrawn.

**Cause.** A node loads staged generations one at a time, the lowest id first, and the controller gives it one large order at a time. If it heard of the later one first, it kept that order, did not carry it out, and got none for the earlier one.
That is from reading: the logs do not list orders, and six further restarts did not meet it.

**Fix.** A node stops asking for a generation whose turn it is not, so the controller takes the order back. A queue of orders for each generation would also have ended it, but idle orders would then hold turns at the store.

**Test.** `KeeperTest.ANodeAsksOnlyForTheStagedGenerationWhoseTurnItIs`.

**Cost.** None.

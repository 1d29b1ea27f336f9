# B284: a gateway without etcd never dropped the previous generation to make room

**Found by** a model reading the code.

**How it showed.** Only by reading: a gateway with room for one generation would refuse everything after a cutover, until etcd was back.

**Cause.** The predecessor was kept until the acknowledgement, which only etcd tells of. But a gateway answers from the floor alone.

**Fix.** A gateway that is short of memory does not wait for the acknowledgement.

**Test.** `KeeperTest.AGatewayWithRoomForOneGenerationNeedsNoAcknowledgement`, which fails without the fix.
`Residency.AGatewayMakesRoomForTheFloorWithoutAnAcknowledgement` has only the rule, and not its use. It was not run on a cluster.

**Cost.** None.

# B228: a rollback committed without a gateway that was still loading

**Found by** a model that recorded clients' requests under faults.

**How it showed.** A rollback superseded a generation whose tower one of two gateways was loading. That gateway then refused every request for 30 s.

**Cause.** Inside the withdrawn load, the gateway reported no copy of the rollback. The commit took that for a gateway that was not coming.

**Fix.** A serving gateway counts as on its way while it is at work on any generation.

**Test.** `Readiness.AGatewayThatIsStillLoadingASupersededGenerationIsWaitedFor`, which fails with the earlier rule.

**Cost.** A rollback waits for such a gateway, unless an operator accepts `copies`.

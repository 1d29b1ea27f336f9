# B2310: a gateway that reaches no replica says that it is ready (open)

**Found by** a model testing the clients.

**How it showed.** It refused every request for a minute, and `/readyz` was 200, so no balancer would leave the region.

**Cause.** Readiness asks only whether any replica is known.

**Fix.** None yet.

**Test.** `test_a_gateway_that_reaches_no_replica_is_not_ready` is expected to fail.

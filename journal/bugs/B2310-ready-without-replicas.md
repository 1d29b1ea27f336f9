# B2310: a gateway that reached no replica said that it was ready

**Found by** a model testing the clients.

**How it showed.** It refused every request for a minute, and `/readyz` was 200, so no balancer would leave the region.

**Cause.** Readiness asked only whether any replica was known.

**Fix.** A gateway is ready once a replica has answered it, and until none has for 3 s. Only requests used to make it look beyond its usual replicas, and a balancer now sends it none.
So it dials the others by itself, one after another, for as long as it reaches none.

**Test.** `test_a_gateway_is_ready_only_while_it_reaches_a_replica` and `ApertureTest.AGatewayWithoutRequestsFindsTheOnlyReplicaThatItCanReach` failed without the fix.

**Cost.** While all replicas are away, callers get their balancer's error in place of the gateway's. An idle gateway takes up to 20 s to notice a silent cut.

**A second fix.** A model testing the first found that a replica without shards counted too, such as a drained one. Now it does not, and `test_a_gateway_that_reaches_only_a_drained_replica_is_not_ready` fails without that.
A gateway without etcd cannot know who has shards by now, and only requests would tell it. So there any replica counts, or else it might stay out of a balancer for the whole outage.

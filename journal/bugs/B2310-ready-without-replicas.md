# B2310: a gateway that reached no replica said that it was ready

**Found by** a model testing the clients.

**How it showed.** It refused every request for a minute, and `/readyz` was 200, so no balancer would leave the region.

**Cause.** Readiness asked only whether any replica was known.

**Fix.** A gateway is ready once a replica has answered it, and until none has for 3 s. Only requests used to make it look beyond its usual replicas, and a balancer now sends it none.
So it dials the others by itself, one after another, for as long as it reaches none.

**Test.** `test_a_gateway_is_ready_only_while_it_reaches_a_replica` and `ApertureTest.AGatewayWithoutRequestsFindsTheOnlyReplicaThatItCanReach` failed without the fix.

**Cost.** While all replicas are away, callers get their balancer's error in place of the gateway's. An idle gateway takes up to 20 s to notice a silent cut.

**A second fix.** A model testing the first found that a replica without shards counted too, such as a drained one. Now it does not, and `test_a_gateway_that_reaches_only_a_drained_replica_is_not_ready` fails without that.

**A third fix.** A gateway without etcd cannot know from its list who has shards by now, so there any replica still counted. Now a replica that has none in memory says so in its replies to inquiries, and does not count.
While none counts, the gateway asks one after another again, so it is ready soon after one has loaded a shard. The section is optional, and a replica of 0.6.0 counts as before.
`test_a_drained_replica_makes_no_gateway_ready_while_etcd_is_away` and `ScatterTest.UnderAnOldListAReplicaCountsOnlyWhileItSaysThatItHasShards` failed without the fix.

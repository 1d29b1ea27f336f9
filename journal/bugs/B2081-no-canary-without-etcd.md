# B2081: a gateway without etcd never loaded a canary after a cutover

**Found by** a model testing canaries and models.

**How it showed.** It refused every request for as long as the canary lasted.

**Cause.** Only etcd tells of an acknowledgement. So the gateway kept the floor's predecessor, and the canary waited as a third generation.

**Fix.** A canary is made only once the floor is acknowledged, so hearing of one now says so.

**Test.** `Residency.ACanaryShowsThatTheFloorIsAcknowledged`, and `test_a_gateway_without_etcd_loads_a_canary_after_a_cutover`, which fails on 0.6.0.

**Cost.** None.

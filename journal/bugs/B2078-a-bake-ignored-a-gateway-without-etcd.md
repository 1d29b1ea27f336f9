# B2078: a bake took the silence of a gateway without etcd for health, fixed in part (open)

**Found by** a model testing canaries and models.

**How it showed.** The canary failed 15 requests on a gateway that had lost etcd, and was promoted.

**Cause.** Reports reached the leader only through etcd.

**Fix.** The leader probes each gateway that etcd has listed during the canary: every 5 s while it is unlisted, and all of them before a bake promotes. It does not wait for one that answers nowhere, which would never end after a scale-down.

**Test.** `Canary.AGatewayThatEtcdHasLostStillCountsAgainstIt`, `ABakeAsksEveryGatewayAtItsEnd`, and `test_a_bake_does_not_take_a_gateways_silence_for_health`, which fails on 0.6.0.

**Cost.** A promotion takes up to 2 s longer if a gateway is silent.

**A second attempt.** A model testing the fix found that a gateway was never asked if it had lost etcd before the canary opened, or before this leader's term. At first, one missed probe also ended a gateway's probes.
The leader now keeps every gateway's address in etcd, until it has announced its stop or been silent for an hour. `Canary.AGatewayThatThisLeaderNeverSawIsAsked` shows that, as does `test_a_canary_fails_on_a_gateway_that_lost_etcd_under_an_earlier_leader`, which fails without it.

**What remains.** Nothing has the address of a gateway that has never reached this etcd, and gateways do not write to the store. `Canary.AGatewayThatEtcdNeverListedIsStillNotAsked` shows it. Nor is a gateway heard that is cut off from both etcd and the leader.

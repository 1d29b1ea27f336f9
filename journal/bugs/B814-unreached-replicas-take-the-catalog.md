# B814: replicas out of reach were told to load the whole catalog

**Found by** a model that cut a gateway off from all replicas for 90 s. Gateways short of CPU did the same at 500 nodes.

**How it showed.** 24 copies became 96 or 192.

**Cause.** Gateways report replicas over 20 s, so some were given up while others were not yet. The sets were cut anew for those few, and every running replica got the new shares.

**Fix.** While most replicas fail, the sets do not become fewer, and those out of reach keep their places. While none serves, no time counts against any. And a replica
out of reach is never given other shards, since none would help it. The same run now stays at 24 copies. [Placement under churn](../placement-under-churn.md) has what failed on the way.

**Test.** `Placement.ReplicasOutOfReachKeepTheirShardsWhenTheOthersTakeOver`, `Placement.AFleetThatWasWhollyAwayReturnsToItsLayout`, and `FleetChurn` with `Firewall` and `StarvedGateway`.

**A second case.** If over half were really cut off from the gateways but still in etcd, a shard with no copy among the rest was then missing for 5 minutes.
Now it gets one stand-in after 30 s, by when gateways have reported on all replicas. The sets stay as they are. `Placement.AMinorityStandsInForAMajorityOutOfReach` failed without that.
The first test above had demanded no stand-in for 5 minutes, and now demands that no replica's own shards change.

**Cost.** The replicas in reach may have to hold one copy of the whole catalog, as far as their memory allows.

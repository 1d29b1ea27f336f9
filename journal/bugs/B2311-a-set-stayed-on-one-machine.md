# B2311: all three copies of a set stayed on one machine

**Found by** a model testing the fleet.

**How it showed.** Two sets were on (m1, m1, m1) and (m1, m2, m3), and stayed so. Losing m1 made every answer partial.

**Cause.** The cost of lacking machines was linear, so a trade that left each set on two gained nothing.

**Fix.** It is squared, as those for copies and zones are.

**Test.** `Placement.ASetOnOneMachineTradesAMember`.

**Cost.** Such a fleet moves two replicas after the upgrade.

**The first case.** It still reports 18 partial answers of 47. It stops the machine as soon as the sets have changed, which is probably before the traded shards are loaded.

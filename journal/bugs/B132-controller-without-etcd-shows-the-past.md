# B132: a controller without etcd stayed ready and showed the past

**Found by** a model testing the operator's tools.

**How it showed.** Its page named a retired generation, and its figures kept `GenpinShardMissing` silent, since the rule takes the highest.

**Cause.** The page, the metrics and `/readyz` used the mirror, however old.

**Fix.** The view has an age ([B51](B051-old-view-unloads-every-shard.md)). After 10 s the controller fails `/readyz`, says so on its page, and exports none of the
cluster's figures.

**Test.** `test_a_controller_without_etcd_shows_nothing_of_the_past`, which fails on 0.4.0.

**Cost.** While etcd is down for all, nobody exports the cluster's figures, so the alerts that need them are silent. `GenpinEtcdUnreachable` and those on
refused and partial answers still fire.

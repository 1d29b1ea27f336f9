# B2400: a gateway on a drill's store went by the drill's routes and takedowns

**Found by** a model testing the fixes for copies of the store.

**How it showed.** Ten seconds after `route set feed default=100`, the gateway sent 56 of 100 keys to another model. It also hid the videos that the drill had taken down.

**Cause.** A lineup won by its number alone, wherever it came from. The check of [B303](B303-gateway-on-copy-serves-takedown.md) covered only takedowns, and only in a cluster that had had one.

**Fix.** A gateway on a copy refuses requests while its store has told it of any routes, floor, canary or takedown list that etcd has not named. Under one number, etcd's routes replace the store's.

**Test.** `ClusterViewTest.OnACopyNothingIsServedThatEtcdHasNotNamed` fails without the refusal.

**Cost.** Such a gateway is out of service until its `--store` is right. Going by etcd alone would keep it in service, but after a restore of etcd it could go back to an older generation.

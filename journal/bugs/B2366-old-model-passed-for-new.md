# B2366: after a damaged lineup, a restored etcd alone could give a model its permit

**Found by** a model reading the fixes to the gateway.

**How it showed**. Only in a unit test. A gateway that had started without etcd pinned requests to the old floor that a snapshot had for a second model.

**Cause**. A model that a gateway first hears of under a permit passed for newly created, and so needed no word from the store. But with the store's lineup damaged, it first hears of old models too.

**Fix**. No model counts as new while the gateway's last reading of the store lacked the lineup.

**Test**. `ClusterViewTest.EtcdAloneBeginsANewModelsPermitOnlyWithoutAGap`, which fails without the fix.

**Cost**. None.

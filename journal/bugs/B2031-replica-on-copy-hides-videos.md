# B2031: a replica on a copy of the store hid allowed videos

**Found by** a model testing takedowns and regions.

**How it showed**. It had a drill's store, where 50 videos were down. Once the cluster's own list had passed that version, complete answers had a recall of 0.75.

**Cause**. A mask of an earlier version was taken for a subset of the gateway's list by its number alone.

**Fix**. That needs a list whose digest etcd has named. Any other mask serves only the very same list, and otherwise the gateway filters.

**Test**. `ScanServiceTest.OnlyAListThatEtcdHasNamedStandsInForALaterOne` and `TakedownFollowerTest.OnlyEtcdVouchesForAList`.

**Cost**. A replica that read its list without etcd leaves nothing out until it has read the next, which can cost further rounds.

**What failed**. Dropping the masks when the record contradicts them misses a replica that starts after the cluster has passed that version.

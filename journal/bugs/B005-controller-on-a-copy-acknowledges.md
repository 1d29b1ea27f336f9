# B5: a controller on an old copy of the store acknowledged a takedown

**Found by** a model testing the control plane.

**How it showed**. The leader wrote its marker into the copy. A gateway without etcd renewed its permit through the real store, and served the item
for good.

**Cause**. The leader checked only the cluster's id.

**Fix**. A marker for a new takedown version is written only into a store that holds that very version, and that is not behind the floor. Otherwise
the leader reports a fault, and gives way to one that is fit. A controller repairs the list only in such a store.

**Test**. `TakedownKeeperTest.ALeaderMarksOnlyAListThatItsOwnStoreHas` failed before.

**Cost**. While a version that is in force but not acknowledged is lost from the store and from every controller, no cutover is acknowledged either.
`takedown replace` ends that.

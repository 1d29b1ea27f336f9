# B2368: no command mended a store whose `cluster.json` was damaged or lost

**Found by** a model that damaged each kind of object in a backup.

**How it showed**. With the file damaged, no cluster started. With it lost, a controller founded a new cluster on the store, which refused the takedown list as another's. And for a damaged takedown list, `status` named no command.

**Cause**. The cluster's id was stored only there.

**Fix**. The clean-up keeps a spare. `recover`, and a controller that would else found a cluster, store the settings again from that. The messages name the commands.

**Test**. `Retention.TheClustersSettingsOutlastTheirFileAndEtcd`, which fails without the fix.

**Cost**. Two reads a clean-up. A backup that 0.6.0 made has no spare, but any other backup has the same file.

# B2365: the commands of 0.6.0 could still act on an upgraded cluster

**Found by** a model testing the upgrade.

**How it showed**. After the last node was upgraded, 0.6.0's `items repair` and `publish` still ran, with their bugs that lose additions (B2001, B2010, B2011).

**Cause**. Both releases had the same format of etcd's record.

**Fix**. The leader raises it to 3 once every node can read that, as it raised it to 2 before, and the store remembers. Raising only `default`'s record still let `publish --model` through, so every model's follows. Refusing only such a repair's change would come too late, since that command deletes objects first.

**Test**. `TakedownTest.EarlierReleasesAreLockedOutOnceNoneOfThemRuns` and `Retention.TheEndOfAnUpgradeOutlastsEtcd`, which fail without the fix, and `tools/upgrade.py`.

**Cost**. Seconds after the last node is upgraded, every command and node of 0.6.0 is refused, so replace the command in jobs first.

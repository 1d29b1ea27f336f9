# B2073: a damaged version or checkpoint hid an intact takedown list

**Found by** a model testing takedowns and regions.

**How it showed**. `list --newest-whole` failed after one bit of the newest version had changed. With a damaged checkpoint no node could read the list, though all versions were intact.

**Cause**. As in [B2072](B2072-recover-takes-a-dead-branch.md). And readers tried only the newest checkpoint.

**Fix**. A reader that knows the digest goes back to older checkpoints and versions. Controllers still notice the damage, and mend it.

**Test**. `TakedownTest.TheNewestWholeListIsOneThatCanBeRead` and `TakedownLogTest.DamagedCheckpointsHideNoIntactVersions`.

**Cost**. None while nothing is damaged.

# B213: `index build --out` on a mount point failed after all the work

**Found by** a model testing the clients and connectors.

**How it showed**. The build ran on the parent's disk, could not rename the mount point, and discarded the index.

**Cause**. The index replaces `--out` by a rename.

**Fix**. A mount point is refused at the start, with the advice to name a directory in it.

**Test**. `test_a_mount_point_is_refused_before_any_work`, which failed before.

**Cost**. None.

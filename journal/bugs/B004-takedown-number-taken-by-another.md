# B4: `takedown add` exited 0 although another command had taken its version's number

**Found by** a model testing the control plane.

**How it showed**. The store lost a version before gateways had read it, and the next command wrote the same number. Both exited 0, and the first
one's item was served.

**Cause**. A version in force with a number at least as high was taken for one's own.

**Fix**. Before it succeeds, a command follows the parents' digests from the version in force down to its own. If those entries are lost or cleaned
up, it looks for its ids in the list itself. It also puts in force only a version that descends from the one in force. Three twins are mended. A
marker names only a number, so the leader stores that version's digest under `takedown-heads/`. Gateways without etcd and the clean-up's checkpoints
check against it. A replica's masks go by the digest as well as the number.

**Test**. `TakedownTest.AChangeWhoseNumberAnotherHasTakenFails` and `ScanServiceTest.HidesAnewWhenAVersionTurnsOutToBeAnotherList` failed before.
`TakedownLogTest.AHeadTellsWhichListAMarkerMeans` covers the heads.

**Cost**. A few reads for each command, and one write for each marker of a new list. A replica hashes 72 bytes for each shard of a frame.

**What failed**. Storing a lost change again by itself was dropped before it was built. Another command may put the lost version in force from the
gateways' memory, and the change would then apply twice.

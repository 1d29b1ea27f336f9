# B2064: the receipts of a burst of takedowns outgrew etcd's limit

**Found by** a model testing takedowns and regions.

**How it showed**. 16 gateways had long errors, and 63 takedowns shared a version. etcd refused its commit for good.

**Cause**. Each receipt repeated each error in full.

**Fix**. The notes of a commit share 128 KiB, and a reason has at most 1 KiB.

**Test**. `LogTest.ACommitStaysSmallWhateverItsNotes`.

**Cost**. In such a burst a command shows only the start of each error. `status` has the rest.

# B666: a generation that was superseded through a copy came back with a restore of etcd

**Found by** a model testing the operator's tools.

**How it showed**. A `rollback` through a `cp -al` copy of the store superseded a held generation, and a leader ran for 20 s. After a snapshot of etcd was restored,
`accept` let that generation serve.

**Cause**. [B544](B544-abort-through-hard-links.md)'s leader marks withdrawals only when it has nothing else to do. A command that supersedes through a copy also stages
a generation whose claim the leader lacks, and that error ended each of its rounds first.

**Fix**. The leader marks them before it reports that error too.

**Test**. `CopiesThatKeepTheirTimes.AndAGenerationThatARollbackSuperseded` failed before.

**Cost**. None.

**What failed**. Nothing.

# B544: an abort through a copy that kept its times was undone by a restore of etcd, fixed in part (open)

**Found by** a model testing the operator's tools.

**How it showed**. `abort` through a `cp -al` copy exited 0. After a snapshot of etcd was restored, the generation was staged again, and served after `accept`.

**Cause**. B240's stamp is the same in such a copy, so the verdict went there alone.

**Fix**. The leader gives the verdict `dead`, in its own store, on every generation above the floor that the record shows as aborted or superseded.

**Test**. `CopiesThatKeepTheirTimes.TheLeaderMarksAnAbortInItsOwnStore` failed before. `AnAbortThatNoLeaderHasSeenIsStillUndoneByARestore` is an expected failure.

**Cost**. A few calls to the store for each withdrawal, and again after a change of leader.

**What failed**. If etcd is restored before any leader has seen the abort, the fault remains. With no controller running, nothing that a command can read tells such a copy
from the store, and `abort` must work then too. An inode's number would tell hard links, but not a snapshot, and differs between the clients of some network file systems.

# B544: an abort through a copy that kept its times was undone by a restore of etcd, fixed in part (open)

**Found by** a model testing the operator's tools.

**How it showed**. `abort` through a `cp -al` copy exited 0. After a snapshot of etcd was restored, the generation was staged again, and served after `accept`.

**Cause**. B240's stamp is the same in such a copy, so the verdict went there alone.

**Fix**. The leader gives the verdict `dead`, in its own store, on every generation above the floor that the record shows as aborted or superseded.

**Test**. `CopiesThatKeepTheirTimes.TheLeaderMarksAnAbortInItsOwnStore` failed before. `AnAbortThatNoLeaderHasSeenIsStillUndoneByARestore` is an expected failure.

**Cost**. A few calls to the store for each withdrawal, and again after a change of leader.

**What failed**. If etcd is restored before any leader has seen the abort, the fault remains. With no controller running, nothing that a command can read tells such a copy
from the store, and `abort` must work then too. An inode's number would tell hard links, but not a snapshot, and differs between the clients of some network file systems.

No rule can tell the two apart in that case. Take two runs, with no controller running: in one the operator aborts through a snapshot, and in the other does nothing. Then etcd is restored.
The store and etcd now hold the same bytes in both, so a controller must act alike, and in the second it must go on with the generation. So only `abort` could prevent it, by failing.
But it reads the same from a snapshot as from the store, and what it writes there nobody else reads until a controller runs. It would have to fail on the true store too.

That leaves two trades, and neither was taken. `abort` could wait for a leader's word, and so fail whenever the controllers are down, which is when a bad rollout most needs stopping.
Or a restore could drop whatever is staged. But a restore to a point after the last marker leaves nothing in the store that shows it, so every start of etcd or of a controller would have to.

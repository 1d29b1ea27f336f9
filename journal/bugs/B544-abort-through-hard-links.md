# B544: an abort through a copy that kept its times was undone by a restore of etcd

**Found by** a model testing the operator's tools.

**How it showed**. `abort` through a `cp -al` copy exited 0. After a snapshot of etcd was restored, the generation was staged again, and served after `accept`.

**Cause**. B240's stamp is the same in such a copy, so the verdict went there alone.

**Fix**. The leader gives the verdict `dead`, in its own store, on every generation above the floor that the record shows as withdrawn, and then marks its entry as `buried`.
A command withdraws at once, but reports a generation dead only after it has seen that mark. After 15 s it says that the outcome is unknown.
This holds for `accept` too, which follows a rollout and reports its end. A publisher is exempt for its own claim: a controller commits only what is claimed in its own store,
so the store in which the claim was made is either the true one, or the generation never had a chance. `publish --timeout` thus still says `refused` with no controller.

**Test**. `CopiesThatKeepTheirTimes.AnAbortThatHasJustSucceededOutlastsARestore` was an expected failure. `AnAbortThatNoLeaderSeesTakesEffectAndIsReportedAsUnknown` covers the rest.

**Cost**. One more write of the record for each withdrawal. With no controller, or under a leader of 0.5.0, `abort` exits 1 although it has withdrawn the generation.

**What failed**. The first fix had the leader's verdict without the wait, which left the fault if etcd was restored before any leader saw the abort. Nothing that a command can read tells a snapshot
from the store. An inode's number would tell hard links, but not a snapshot, and differs between the clients of some network file systems.
Dropping whatever is staged after a restore fails too, as a restore to a point after the last marker leaves no trace in the store.

Waiting for the leader was rejected at first, because controllers may be down just when a bad rollout needs stopping. That mixed up the effect and the report. Only the report has to wait.

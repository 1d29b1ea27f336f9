# B543: after going back to the controllers of 0.4.0, `abort` could refuse the right store for good

**Found by** a model testing the operator's tools.

**How it showed**. A backup with `cp -al` changed the `ctime` of `cluster.json`. From then on `abort`, and a `rollback` or `publish` that would supersede, said that the store was a copy.

**Cause**. B240's stamp outlasts the leader that wrote it, and one of 0.4.0 never renews it. B131 was the same mistake.

**Fix**. The stamp does not count while a controller before 0.5.0 leads. Both places now ask `HasOlderLeader`.

**Test**. `StoreCopies.TheStampOfALeaderThatHasGoneDoesNotOutliveAnEarlierReleasesLead` failed before.

**Cost**. Under such a leader a level copy is not found out, as in 0.4.0.

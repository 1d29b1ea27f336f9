# B11: after a restore of etcd, `status` called a generation that had served `superseded`

**Found by** two models, testing the control plane and restores.

**How it showed**. The snapshot had generation 2 staged, and 3 was serving by then.

**Cause**. Catching up took whatever was staged below the floor for superseded, and nothing corrected an entry.

**Fix**. It is `unknown` until the leader, or `recover`, has compared the history with the store's markers and verdicts. The leader also withdraws a
staged generation that is marked dead without waiting for nodes, which could not load it once its files were cleaned up.

**Test**. `Recovering.AGenerationThatServedIsNeverShownAsSuperseded` and `ADeadGenerationThatASnapshotStagesIsWithdrawnThoughNoNodeCanLoadIt` fail
without the fix.

**Cost**. `status` has a new state, `unknown`. The leader reads a staged generation's verdict every 10 s.

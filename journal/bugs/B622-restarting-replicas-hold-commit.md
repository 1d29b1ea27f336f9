# B622: replicas that kept restarting held a commit without end

**Found by** a model testing the core.

**How it showed.** One replica of each of two sets was killed whenever it was ready, and started 8 s later. Every shard kept a sound copy, but a rollback did not commit in 100 s.

**Cause.** The fix of [B502](B502-leases-that-end-one-by-one.md) began its wait of 6 s anew at each change among the listed replicas.

**Fix.** Changes that follow one another within a lease hold a commit for 18 s from the first. The same rollback was then acknowledged after 18 s.

**Test.** `Rollout.AReplicaThatRestartsAgainAndAgainHoldsACommitOnlyForAWhile`, which fails without the fix.

**Cost.** While replicas keep restarting, a commit may spend a last spare copy whose replica has only lost etcd, as before B502. [B741](B741-restarts-elsewhere-spend-a-spare.md) narrows that.

**What failed.** Nothing was tried in vain. During this wait `status` still says only "the controller's next step".

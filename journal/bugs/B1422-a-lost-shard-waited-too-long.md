# B1422: a shard with no copy left waited as long as one that had some

**Found by** the churn simulation, `Restarts_Quartered` with seeds 292, 312 and 356.

**How it showed.** Three quarters of the replicas died during a rolling restart. Answers were still partial after 30 s.

**Cause.** The lease takes 6 s, and a lost replica's place was kept for 15 s even if nobody else had its shards. That left no slack for both an election and a restart of the stand-in.

**Fix.** The place is kept for 10 s if a shard has no other holder. The first row below is the old rule. Each figure is the worst of 400 seeds.

| Option | Unserved, s | Replicas that moved | Failures in 2,000 seeds |
|---|---|---|---|
| 15 s | 31 | not run; 55 in 2,000 seeds | 14 |
| 10 s, unless it was last seen out of reach | 31 | 52 | not run; 3 in 400 |
| 10 s, and it no longer fills its set while most fail | 28 | 73 | 1 |
| The same for every replica that is gone | 28 | 53 | not run |
| **10 s, and nothing else**, so that while most fail only stand-ins come sooner | 25 | 49 | 0 |

**What failed.** The second changed nothing: gateways report a dead replica during its lease, so every one is last seen out of reach.

**Test.** `Fleet.ALostShardIsServedInTimeThoughAnElectionAndARestartDelayIt`.

**Cost.** With one copy of each shard, a restart that takes 10 to 15 s now makes another replica fetch its shards. The six mishaps of `AMishapMovesFewCopiesAndStopsNoMove` move as many copies as before.

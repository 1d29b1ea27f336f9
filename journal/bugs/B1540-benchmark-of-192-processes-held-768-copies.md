# B1540: the benchmark of 192 processes held 768 copies

**Found by** a model, in a replica's log, while looking for what made that rollout so heavy.

**How it showed.** `bench/run --hosts 192` printed "64 x 3 in 192 processes", and its `publish` took 82 to 100 s. On 32 Zen 3 cores, 8,700 requests/s had a p99 of 29 ms without a rollout. In the first three seconds of one, loads took 5 to 9 cores, and half of the answers were late.

**Cause.** With `--hosts`, `cluster up` keeps the default row of 16. So the processes formed 16 sets of 12 copies, and each loaded four shards. Earlier figures for 192 processes that were taken this way are of that layout.

**Wrong guesses.** That the tail needed longer gaps between batches, naps for the loaders, or `SCHED_IDLE`. With each, the worst window's p99 was still 93 ms or more.

**Fix.** The benchmarks ask for rows as wide as the shards. The logs of such a cluster then name 192 copies.

**Test.** None.

**Cost.** None. Four processes form one set either way.

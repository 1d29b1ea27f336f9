# B65: a leader without the store led on

**Found by** two models, one testing the control plane and one recording clients' requests under faults.

**How it showed.** With a hung path to S3 the leader kept the lead for 113 s, and a takedown waited as long. With no command running it kept it for good, and
`status` showed nothing.

**Cause.** The thread that made the store calls also judged whether it was stuck, and only when they returned. It counted a failed look at the store as a good turn.

**Fix.** Each job says when it succeeds, and the thread that renews the lease judges how long ago that was: reading the store, storing the roster, and advancing
the rollout. Every controller reads the store every 2 s, and reports in etcd if it is unfit. `status` shows that. An unfit controller gives way, and does not take
the lead, while another is fit. So the lead stays put while the store is down for all.

**Test.** `test_an_idle_leader_whose_store_hangs_gives_way_and_says_why`, which fails on 0.4.0.

**Cost.** One small read of the store for each controller every 2 s. A controller of an earlier release makes no report, so a leader does not give way to it.

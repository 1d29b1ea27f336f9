# B594: three tests failed now and then on a crowded machine, and no fault was found

**Found by** the tests themselves.

**How it showed.** With five clusters and compilers on three cores, `test_another_controller_takes_over_at_each_step[idle-pause]` failed in 1 of 17 runs: 25 requests in half a second
missed their deadline of 1 s. `test_a_joiner_that_gateways_cannot_reach_takes_no_shard_away` had once missed deadlines too, and passed 14 of 14 cases there.
`test_an_export_of_two_runs_is_refused[late tower, exported again]` failed once, its output was lost, and 15 repeats passed.

**Cause.** For the first, probably a lack of CPU: that run's p99 was 339 ms. The misses fell together with the takeover, but in 12 further takeovers under load the slowest answer
took 26 to 109 ms, against 18 to 79 ms between them. The causes of the other two are not known.

**Fix.** None. The tests are as they were.

**Test.** Those three.

**Cost.** None.

**What failed.** Blaming the concurrent `publish`. It already runs at a lower priority, and answers beside it took 79 ms at most.

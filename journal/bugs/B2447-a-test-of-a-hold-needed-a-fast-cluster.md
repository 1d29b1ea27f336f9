# B2447: a test of a hold needed a cluster that answers in 30 ms

**Found by** a model running the tests.

**How it showed.** `test_a_tower_that_is_slow_only_on_live_histories_is_held_until_cores_are_added` hung in two full runs of two.

**Cause.** Beside the other tests, the serving generation's p99 was 33 and 36 ms. The slow tower's 9 ms then rightly kept it held. We ran no control with an earlier program.

**Fix.** The test has cores of its own, as others do whose requests must be timely. Its limits and load are the same.

**Test.** That test.

**Cost.** None.

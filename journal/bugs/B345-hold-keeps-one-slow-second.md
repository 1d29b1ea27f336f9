# B345: a hold kept the latency of one slow second

**Found by** `test_a_tower_that_is_slow_only_on_live_histories_is_held_until_cores_are_added`, which hung twice on crowded cores.

**How it showed.** With 64 cores, the generation stayed held as `slow`: "the p99 would be 59 ms instead of 51". The usual p99 there is 7 ms.

**Cause.** Above the day's peak, the present second stood for the peak, with its p99. A hold keeps that for good, and begins just after the trial has slowed the gateway.

**Fix.** The present rate goes with the best p99 that the last minute had at about that rate, as the day's peak does.

**Test.** `RecentTraffic.OneSlowSecondDoesNotStandForItsRate`. It fails when the function returns the present second unchanged. No test checks that the controller calls it.

**Cost.** Latency that has risen within the last minute is not counted against a generation.

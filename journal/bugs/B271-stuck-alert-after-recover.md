# B271: `GenpinRolloutStuck` could fire just after `recover`

**Found by** a model reading the code.

**How it showed.** In `promtool`, on the figures of a recovery. It was not seen on a cluster.

**Cause.** After `recover` the serving generation is acknowledged again, and for those 7 s the rollout's age is that generation's.

**Fix.** The condition must last for 2 minutes.

**Test.** "the acknowledgement after a recovery is no stuck rollout" in `deploy/monitoring/alerts_test.yml`, which fails with the earlier rules.

**Cost.** The alert comes 2 minutes later.

# B535: an unrelated pair passed as a first generation if the sample was small

**Found by** a model testing the clients and connectors.

**How it showed**. With 90 requests, 15 of 30 crossings of six real runs passed. None does now.

**Cause**. Under 100 users only random items were compared, which a wrong pair beats whenever its mean user points towards the popular ones.

**Fix**. Such a sample must also beat other users' items, 75% of the time, which is the bar of [B361](B361-unrelated-pair-passes.md) for a pair beyond luck. Otherwise a larger one is asked for.

**Test**. `test_a_small_sample_passes_only_a_pair_that_is_beyond_luck`, which failed before.

**Cost**. A sound pair that scores less, or a sample of very few users, needs 100 requests or `--allow-weak-pair`.

**What failed**. Nothing.

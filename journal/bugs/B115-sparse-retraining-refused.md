# B115: sound sparse retraining was refused as a late item job

**Found by** a model testing `publish` with real models.

**How it showed**. With in-batch negatives only watched items' vectors move, and 4 of 10 such steps on real logs were refused.

**Cause**. "Just watched" was the set of all ids among each user's last 20 views, so the long tail outvoted the items that
training had seen.

**Fix**. It is each user's newest view, counted as often as it occurs. Those rows are read from the earlier index, since a sketch
misses most of them in a large catalog. So a step that moves under 0.5% of all rows passes too.

**Test**. `test_sound_retraining_passes_without_a_flag`, which failed before.

**Cost**. The nearest earlier run's index is read too, if it is not the serving one's.

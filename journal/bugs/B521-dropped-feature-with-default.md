# B521: a dropped feature with a default lowered the bar for hits

**Found by** a model testing the clients and connectors.

**How it showed**. The serving tower ran on its default, and had 45.6% of the next views in place of 57.6%. An export with 45% filler had 40.1%, and went live.

**Cause**. The fix of [B422](B422-dropped-feature-lowers-the-bar.md) leaves out the users whom the serving tower refuses, and one with a default refuses none.

**Fix**. If such a feature has left the tower and most of the sample, each manifest's own figures count as well as the comparison.

**Test**. `test_a_serving_tower_is_not_judged_only_on_the_default_of_a_dropped_feature`, which failed before.

**Cost**. For that one publish, a harder sample can hold a sound model.

**What failed**. Leaving out every user who lacks the feature would end all comparisons for a tower whose callers never send it.

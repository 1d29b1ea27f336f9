# B422: a dropped or renamed feature still turned off the hold for hits

**Found by** a model testing the clients and connectors.

**How it showed**. An export with 45% filler went live. The serving generation was said to have 16% of the next views, and had 40%.

**Cause**. A feature of fixed size that the sample lacked was filled with zeros, so the serving tower took the sample and did badly.

**Fix**. Nothing is filled in. Those users are left out, and each manifest's own figures decide, as in [B315](B315-changed-feature-skips-quality.md).

**Test**. `test_a_serving_tower_is_not_judged_without_its_feature`, which failed before.

**Cost**. That of B315.

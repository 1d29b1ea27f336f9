# B520: a sample whose requests end in a view of weight 0 turned the quality checks off

**Found by** a model testing the clients and connectors.

**How it showed**. An export with 45% filler rows went live, and the cluster's hit rate fell from 56% to 40%. `publish` printed 0.0% for both generations.

**Cause**. A user whose last view had no positive weight was left out, and a comparison of no users counted as one.

**Fix**. The newest view of positive weight is held out, with all after it. A comparison needs users.

**Test**. `test_a_sample_that_ends_in_views_of_no_weight_is_compared_by_those_before` and
`test_a_sample_with_no_view_to_hold_out_is_not_said_to_compare_anything`, which failed before.

**Cost**. None. A sample of single views still has nothing to hold out, so the checks of hits do not apply to it.

**What failed**. Nothing.

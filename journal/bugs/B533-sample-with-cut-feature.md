# B533: a sample was refused if a feature for each view was cut to a fixed length

**Found by** a model testing the clients and connectors.

**How it showed**. With a length of 8, callers sent a feature for at most the newest 8 views. `publish` said that it needs 8 values. Sending one for each view passes.

**Cause**. A feature followed the views only if it did in every request.

**Fix**. A history that is longer than the fixed length may have just that many rows, if the shorter ones show that the feature follows the views. Where `publish`
holds out the newest view of such a request, it also drops the views whose values were cut.

**Test**. `test_a_sample_may_have_a_feature_only_for_the_views_that_fit` and `AFeatureThatItsSenderHasCutStaysWithItsViewsInAnEarlierRequest`, which fail without
the fix, and `test_a_feature_that_only_happens_to_have_the_fixed_length_is_not_padded`.

**Cost**. In the comparison with the serving generation, such a history fills one slot less than it could.

**What failed**. Taking either form in any request would pad a feature that has the history's length by chance.

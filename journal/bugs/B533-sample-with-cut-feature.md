# B533: a sample is refused if a feature for each view is cut to a fixed length (open)

**Found by** a model testing the clients and connectors.

**How it showed**. With a length of 8, callers sent a feature for at most the newest 8 views. `publish` said that it needs 8 values. Sending one for each view passes.

**Cause**. A feature follows the views only if it does in every request. To take both forms, the requests that `publish` shortens for its checks would have to
take them too. That was not tried, for lack of time.

**Test**. `test_a_sample_may_have_a_feature_only_for_the_views_that_fit`, an expected failure.

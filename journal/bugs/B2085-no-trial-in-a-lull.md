# B2085: a second model got no trial if it was staged in a lull

**Found by** a model testing canaries and models.

**How it showed.** A tower that failed on live requests went live.

**Cause.** A model's peak was the cluster's, divided by the present rates, so it was 0 in a lull.

**Fix.** The leader keeps each model's peaks of the last day beside the cluster's. A model without traffic is judged by its own, for the trial and for the holds.

**Test.** `test_a_model_that_is_staged_in_a_lull_gets_its_trial` failed without the fix.

**Cost.** For a day after a model has lost its traffic, a publish to it waits 30 s, and may be held for its cost at that peak.

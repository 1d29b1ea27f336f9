# B2085: a second model gets no trial if it is staged in a lull (open)

**Found by** a model testing canaries and models.

**How it showed.** A tower that failed on live requests went live.

**Cause.** A model's peak is the cluster's, divided by the present rates, so it is 0 in a lull.

**Fix.** None yet. Each model needs a stored peak.

**Test.** `test_a_model_that_is_staged_in_a_lull_gets_its_trial` is expected to fail.

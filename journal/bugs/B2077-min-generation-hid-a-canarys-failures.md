# B2077: a failing canary was promoted if callers sent `min_generation`

**Found by** a model testing canaries and models.

**How it showed.** Callers sent each user's last generation, as the manual advises. The canary refused a rare history as invalid, and its bake promoted it.

**Cause.** Only a request that the floor could also answer was tried there, so only that was proof against the canary.

**Fix.** The floor tries every request that the canary finds invalid. If it could have answered, that is counted, and a caller whose `min_generation` forbids the answer gets the canary's refusal.

**Test.** `test_a_failure_counts_against_a_canary_whatever_the_min_generation`, and `FallsBack.OnlyIfTheCanarysTowerWasAsked`.

**Cost.** Such a request runs a second tower, and is refused 2 ms later.

**A twin.** A model testing the fix found that a gateway that could not load the canary refused such requests before they had a side, so they never counted. `test_a_gateway_that_cannot_load_the_canary_counts_against_it` covers that.

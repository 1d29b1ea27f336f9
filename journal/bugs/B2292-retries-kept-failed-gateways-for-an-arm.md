# B2292: for a second model, neither client avoided gateways that had failed

**Found by** a model testing the clients.

**How it showed.** Three of six gateways lost the replicas. Python's callers of that model were refused 315 of 1,144 times, and those of `default` never.

**Cause.** A refusal with a reason benches no gateway, since it may serve other requests. So the three tries were spent at random.

**Fix.** A retry after a reason goes to the gateway that has gone longest, up to 30 s, without giving it. That also holds for `require_complete` on a gateway that is cut off from some shards.

**Test.** `test_a_retry_avoids_gateways_that_have_given_its_reason` and `ARetryAvoidsThoseThatHaveGivenItsReason`.

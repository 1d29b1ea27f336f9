# B2105: requests with `query_vectors` ended a sound canary

**Found by** a model testing canaries and models.

**How it showed.** A quarter of the requests brought the serving run's vectors and a routing key. The canary retreated, since "23.5% of its requests failed".

**Cause.** Every refusal but `NOT_FOUND` counted against a side, also the one that tells a caller to follow the new training run.

**Fix.** `CountsAgainstItsSide` leaves that one out too.

**Test.** `CountsAgainstItsSide.NotTheVectorsOfAnotherRun`.

**Cost.** None.

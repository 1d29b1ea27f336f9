# B2105: requests with `query_vectors` ended a sound canary

**Found by** a model testing canaries and models.

**How it showed.** A quarter of the requests brought the serving run's vectors and a routing key. The canary retreated, since "23.5% of its requests failed".

**Cause.** Every refusal but `NOT_FOUND` counted against a side, also the one that tells a caller to follow the new training run.

**Fix.** A request counts only if both sides can use its vectors.

**Test.** `TakeForCanary.CountsACallersVectorsOnlyIfBothSidesCanUseThem`.

**Cost.** None.

**What failed.** At first only the refusal was left out. The stable side still counted such requests as answered, which skewed the shares, as a model testing the fix found.

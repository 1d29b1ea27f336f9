# B2110: `explain` gives wrong ranks (open)

**Found by** a model testing the search.

**How it showed.** A rank of 25,000 was told as about 201, and one of 5,308 as exactly 200.

**Cause.** Estimates come from the index's sample, which knows no additions or changes, and are biased low on uneven vectors. A returned item gets its place in the answer, even under a cap. Counting uses up the request's room for exclusions.

**Fix.** None yet. The replicas should count.

**Test.** `test_the_rank_of_a_returned_item_ignores_min_per_vector` is expected to fail.

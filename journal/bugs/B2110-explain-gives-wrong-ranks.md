# B2110: `explain` gives wrong ranks

**Found by** a model testing the search.

**How it showed.** A rank of 25,000 was told as about 201, and one of 5,308 as exactly 200.

**Cause.** Estimates come from the index's sample, which knows no additions or changes, and are biased low on uneven vectors. A returned item gets its place in the answer, even under a cap. Counting uses up the request's room for exclusions.

**Fix.** After the search, the replicas count the eligible items ahead of the one to be explained. That is an exact scan with the item's score as its threshold, which counts hits and keeps none.
A replica stops at 100,000, and the rank is then `BEYOND`. The estimate from the sample and the command's paging are gone. A replica of 0.6.0 skips the new section, and the rank is `BEYOND` too.

**Tests.** `test_explained_ranks.py` compares random requests with brute force, after additions, changes and takedowns. All three tests failed before the fix.
`test_explain_gives_each_reason` allowed an estimate within 30% at rank 14,001, and now wants the count.

**Cost.** Explaining an eligible item takes one more round, with an exact scan.

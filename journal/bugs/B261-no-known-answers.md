# B261: a tower that failed on features of 0 and 1 got no known answers

**Found by** a model reading the project's records.

**How it showed**. Gateways then checked only its files' digests, and would not have noticed a CPU that computes it otherwise.

**Cause**. Known answers are made up, so that no request's values are stored, and only those two values were tried.

**Fix**. `publish` starts from a sample request, and replaces its features one by one with the smallest stand-in that the tower still takes. The
stand-ins are round numbers of every size, and the graph's own constants and their neighbours. Only a request in which all were replaced is
stored. A tower for which none is found is refused.

**Test**. `test_a_tower_that_takes_neither_0_nor_1_has_known_answers`, which failed before, and `KnownAnswers.*`.

**Cost**. Up to 40 s of CPU, for such towers only. One that takes only secret values, which 0.4.0 published, must now clamp or hash them.

**What failed**. A value from the sample, even its median, may be one user's. The first value that does not fail gave vectors of zeros, so it
must now give a real one. Where one feature bounds another, one pass keeps the size of the user's value, so there are two.

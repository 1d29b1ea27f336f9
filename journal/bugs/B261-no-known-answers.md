# B261: a tower that fails on features of 0 and 1 gets no known answers (open)

**Found by** a model reading the project's records.

**How it showed**. Gateways then check only its files' digests, and would not notice a CPU that computes it otherwise.

**Cause**. Known answers are made up, so that no request's values are stored.

**Fix**. None.

**Test**. `test_a_tower_that_takes_neither_0_nor_1_has_known_answers`, an expected failure.

**Cost**. None.

**What failed**. A value from the sample, even its median, may be one user's.

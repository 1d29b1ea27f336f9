# B36: a new user got 200 arbitrary items, and `publish` was silent

**Found by** a model reading the project's records.

**How it showed.** A pooling tower gives a new user the zero vector. Every item scores 0, and the answer was the best
along the first axis.

**Cause.** Any list is exact for that vector, so nobody had chosen one.

**Fix.** The vector and the scores stay. The tie is broken along the items' covariance times their mean, taken from the
index's sample, and `publish` says what new users will get.

**Test.** `SearchTest.AZeroVectorGetsTheItemsThatSuitTheMostUsers`, which failed before. Its hit rate on real logs was
not measured.

**Cost.** None.

**What failed.** The mean alone would be mostly a bias slot where there is one, along which items nearly tie (B81).

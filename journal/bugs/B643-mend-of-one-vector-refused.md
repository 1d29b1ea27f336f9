# B643: rows that served as copies of one cannot be mended under the same tower

**Found by** a model testing the clients and connectors.

**How it showed**. A run was held for a stretch of one vector ([B523](B523-filler-that-is-not-normal-noise.md)) and accepted. Its mend was refused as a late tower.

**Cause**. A mend may only replace rows outright, and a true row lies near enough to a copy of another to count as trained.

**Fix**. None. The mend needs `--frozen-user-tower`.

**Test**. `test_rows_that_served_as_copies_of_one_may_be_mended_under_the_same_tower` is an expected failure.

**Cost**. One flag, which the refusal names.

**What failed**. Counting a copy of its neighbour as replaced let the next run's rows in too ([B765](B765-mend-from-the-next-run.md)), and was undone.

**In 0.6.0.** A sealed mend meets no guess. Unsealed, one lesser stretch of rows may change under a tower that has served, and the test passes. [Proofs and guesses](../proofs-and-guesses.md) has the reasons.

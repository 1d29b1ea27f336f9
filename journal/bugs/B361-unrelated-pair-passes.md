# B361: an unrelated pair passed by luck as a first generation

**Found by** a model reading the project's records.

**How it showed**. Of 200 towers that were turned at random, as another run's is, up to 5 reached the pairing check's 60%. With simpler models of
32 dimensions up to 36 did, and scored up to 70%, where sound pairs begin.

**Cause**. Users and items vary mostly along a few axes, so a wrong pair's score is one draw, however many users there are.

**Fix**. That draw has a known spread. For a turn at random, the trace of the covariance between users and their own items is about normal, with
a variance of its squared norm over the dimension. A pair that scores under 75% must stand out by 4 standard errors, as it is or whitened.

| Twelve PyTorch models of 32 and 128 dimensions, on KuaiRec and MovieTweetings | Standard errors | Whitened |
|---|---|---|
| Sound | 6.0 to 32 | 8.2 to 51 |
| Sound, with a bias for each item as one more axis | 1.4 to 18 | 6.2 to 51 |
| Turned at random, 4,800 times | at most 3.9 | at most 3.5 |

`publish` refused the three luckiest of 200 turns for each model, 20 of the 36 only by this test, and no sound pair.

**Test**. `test_an_unrelated_pair_that_scores_well_by_luck_is_refused[32]`, which failed before.

**Cost**. A sound pair that scores under 75%, and whose two halves are scaled very unlike along oblique axes, may need `--allow-weak-pair`. The
limit leaves a wrong pair a chance of under 1 in 10,000.

**What failed**. A higher bar refuses sound pairs. Without whitening, one long axis hides the rest. With 8 dimensions a sound pair has 2.6 to 4.0
and a wrong one up to 2.6, so the test is left out under 32. Its case for 16 is an expected failure.

**In 0.6.0.** A seal refuses an unrelated pair in any dimension, so the test for luck is deleted. [Proofs and guesses](../proofs-and-guesses.md) has the reasons.

**In 0.7.0.** It is back for unsealed exports that cannot be compared with a serving generation. With 50 to 99 users, a pair must beat other users' items 60% of the time, where 0.5.0 asked for 75%.

# B3150: a test of `--mean-recall` judged too few requests

**Found by** CI, in the build with Clang and AddressSanitizer. GCC's build passed.

**How it showed.** `MeanRecall.HoldsIfMostInterestsAreUnused` measured a mean of 0.944 over 64 requests, every time, where 0.95 is promised.

**Cause.** We first suspected [the bolder bars](../bolder-bars.md). But the promise held, as 15 samples of 64 requests show:

| Build | Fitted share | Mean of 960 | Samples of 64 |
|---|---|---|---|
| 3aa189cd, GCC | 0.51 | 0.977 | 0.964 to 0.990 |
| 9b51a12f, GCC | 0.43 | 0.967 | 0.955 to 0.979 |
| 9b51a12f, Clang | 0.43 | 0.966 | 0.944 to 0.982 |

The fit aims at 0.96 or more, and a sample of 64 strays by 0.01. We did not find why the compilers differ on some requests.

**Fix.** The test judges 256 requests, the first 64 among them, against the same 0.95. That number was chosen after seeing this table.

## A second reading

A model that had not made the change checked it at b0088471, with GCC on an Intel Emerald Rapids. It used the test's catalog with 12 seeds of the index, and 1,000 requests that the fit had not seen.

**The old test was wrong.** One request's recall has a deviation of 0.06, so the mean of 64 strays by 0.008, and its tail is long. On the test's own seed, the first 64 unseen requests had 0.946 with GCC too, while all 1,000 had 0.969.

**The new one is stricter.** Shares of 0.14, 0.2 and 0.3 were forced on three seeds, for means of 0.88 to 0.944. Of the disjoint samples of 64, **34 of 270 passed** all the same. Of those of 256, none of 54 did.

**The product has lost 0.003 of its mean on an index that is dealt at random, and nothing of its worst case.**

| Dealing | Release | Fitted share | Mean | Worst seed |
|---|---|---|---|---|
| By runs | Both, alike to three digits | 0.52 | 0.977 | 0.970 |
| At random | 481b4d8b | 0.535 | 0.978 | 0.968 |
| At random | b0088471 | 0.503 | 0.975 | 0.969 |

It was the bolder bars after all (088230ee). With only `loss_table_128.h` put back, the three seeds that were tried got their old shares again. But the new bars lose less here, and not more:
at an equal share, the mean is 0.0004 to 0.002 higher. The sample has so few tiles that the share moves in coarse steps, and on 4 of 12 seeds a lower step now meets the fit's aim of 0.96.
So the fit gives back a margin that it never meant to keep, and scans 6% fewer tiles for it.

**A weakness of both tests.** They judge requests that the fit has seen, which here score about 0.002 lower than unseen ones. And with `TellingVector` replaced by each vector in turn, the case with an unused length of 0.001 still had 0.96 and passed, on 64 requests as on 256. The case of length 0 was not tried so.

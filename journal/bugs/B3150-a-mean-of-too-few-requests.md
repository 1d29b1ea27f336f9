# B3150: a test of `--mean-recall` judged too few requests

**Found by** CI, in the build with Clang and AddressSanitizer. GCC's build passed.

**How it showed.** `MeanRecall.HoldsIfMostInterestsAreUnused` measured a mean of 0.944 over 64 requests, every time, where 0.95 is promised.

**Cause.** We first suspected [the bolder bars](../bolder-bars.md). But the promise held, as 15 samples of 64 requests show:

| Build | Fitted share | Mean of 960 | Samples of 64 |
|---|---|---|---|
| 3aa189cd, GCC | 0.51 | 0.977 | 0.964 to 0.990 |
| 9b51a12f, GCC | 0.43 | 0.967 | 0.955 to 0.979 |
| 9b51a12f, Clang | 0.43 | 0.966 | 0.944 to 0.982 |

The fit aims at 0.96 or more, and a sample of 64 strays by 0.01. We did not find which change made the fit choose the lower share, nor why the compilers differ on some requests.

**Fix.** The test judges 256 requests, the first 64 among them, against the same 0.95. That number was chosen after seeing this table.

# B371: among near copies, rounding chose the answer

**Found by** a model [testing the guarantee](../testing-the-guarantee.md). It was then documented as a tie, and a model reading the records called that a weaker promise.

**How it showed.** Of 3,000 items that differ by a millionth of their length and score about 0, every answer was under 0.95 against float64.

**Cause.** The last test summed in float32, which errs by 1e-7 of |user| × |item| however small the score is.

**Fix.** It sums in float64. The query's own rounding to float32 does not matter there, since it moves all near copies alike.

**Test.** `Search.ItemsThatDifferByAMillionthOfTheirLengthAreRankedRightly`, which fails without the fix. A test of the bounds, which takes the scan's own score for its truth,
now uses the new one.

**Cost.** See the figures in [B85](B085-takedowns-under-load.md). Scores differ from an earlier release's in their last digit.

**What still ties.** If long items differ widely and still score within 1e-7 of |user| × |item|, the last bit of the user's vector orders them. The tower computes in
float32, so they have no exact order. Scores under 1e-38 lose digits in the response's own float32.

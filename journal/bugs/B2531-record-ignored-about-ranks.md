# B2531: the record did not check ranks that were `ABOUT`

**Found by** a model reviewing the tests.

**How it showed.** With `rank_is: ABOUT`, any rank passed, even a million for the best item.

**Cause.** `check_items.py` skipped them.

**Fix.** The manual allows such a rank to go by another version of the takedown list, or to lack the latest additions.
So it must count every better item of the export that is eligible and was never taken down, and may count only those that some version of the list would allow.

**What failed.** The first lower bound was the union of the answer's items and those that every replica must have. A replica with another list need not count the former, so a sound rank of 201 failed a full run. The bound is now the larger of the two.

**Test.** Two planted errors: "about too high a rank" and "about too low a rank". The old check misses both.

**Cost.** None. The stricter check has found no wrong rank so far.

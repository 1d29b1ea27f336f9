# B761: a retry that fills its catalog up from an earlier run passes if it is scaled

**Found by** a model testing the fixes of `publish`.

**How it showed**. An export multiplied its vectors by 1.03. Its first try had 60% of the items, and was held and aborted. The retry had the rest from the run before, and went live.

**Cause**. The items that a retry adds ([B640](B640-retry-under-a-new-name.md)) are looked up in a sketch, which shows no common move ([B529](B529-centred-export-of-two-runs.md)).

**Fix**. None.

**Test**. `test_a_scaled_retry_may_not_fill_its_catalog_up_from_an_earlier_run` is an expected failure.

**Cost**. Such a retry goes live with rows of two runs.

**What failed**. Nothing was tried. The sketch is also what lets a sparse run refresh its catalog with a sample of other traffic.

**In 0.6.0.** A seal refuses such a retry. With `--unsealed` it still passes. [Proofs and guesses](../proofs-and-guesses.md) has the reasons.

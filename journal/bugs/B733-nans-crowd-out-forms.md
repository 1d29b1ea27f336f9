# B733: NaNs in unused features kept a rare request out of the trial

**Found by** a model testing the fixes of towers and clients.

**How it showed**. Callers sent ten unused features, each NaN for 30% of users. A tower that refused one request in 1,500 for a missing feature went live in two
runs of three.

**Cause**. Since the fix of B534, each combination of features that were not finite was a form, and those used up all 128.

**Fix**. A feature that is not finite is one form, whatever the others are. Such requests have 128 forms of their own, so they take none from the finite ones.

**Test**. `CombinationsOfNansCrowdOutNoOtherForm`, which fails without the fix.

**Cost**. A trial may run the tower for twice as many forms. If the serving tower refuses the first request with a NaN in some feature for another NaN, that
feature is left to the uniform sample.

**What failed**. Nothing.

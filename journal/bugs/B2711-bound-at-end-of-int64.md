# B2711: a `min` of 2^63 - 1 missed that value

**Found by** a model trying faults that users of other systems have reported.

**How it showed.** It passed none of the 500 items that never expire.

**Cause.** The bound arrives as the double 2^63, which is above every int64.

**Fix.** That double stands for the end, as the manual said. `min_int` says it exactly.

**Test.** `Selection.ComparesNumbersExactly`.

**Cost.** None.

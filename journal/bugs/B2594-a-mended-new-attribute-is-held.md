# B2594: an attribute that came with a rolled-back refresh is held even with other values

**Found by** a model testing the fixes to the store.

**How it showed**. A refresh added a column with wrong values, and was rolled back. The mended export was held as one that "repeats the attributes", and needed `accept` once.

**Cause**. The last fix of B2454 holds a refresh for rolled-back names and types of attributes, whatever its values.

**Why that fix stayed in 0.7.0**. Without it, a rolled-back refresh that drops or retypes an attribute goes live again, which is worse than a hold. Asking also that the sampled values are alike would mend this, but then a change of any other attribute would let those through. It was not built.

**Outcome**. The hold no longer claims that anything is repeated. Every export of a run that was rolled back is held until one is accepted, so the one `accept` is now [the rule](../rollback-marks.md).

**Test**. `test_attributes_that_were_rolled_back_stay_out` holds a mended export, accepts it, and sees the next one go live.

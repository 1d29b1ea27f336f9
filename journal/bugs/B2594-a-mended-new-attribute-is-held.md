# B2594: an attribute that came with a rolled-back refresh is held even with other values (open)

**Found by** a model testing the fixes to the store.

**How it showed**. A refresh added a column with wrong values, and was rolled back. The mended export was held as one that "repeats the attributes", and needed `accept` once.

**Cause**. The last fix of B2454 holds a refresh for rolled-back names and types of attributes, whatever its values.

**Why that fix stays**. Without it, a rolled-back refresh that drops or retypes an attribute goes live again, which is worse than a hold. Asking also that the sampled values are alike would mend this, but then a change of any other attribute would let those through. It was not built.

**Test**. `tests/known_bugs/test_open_retention.py`.

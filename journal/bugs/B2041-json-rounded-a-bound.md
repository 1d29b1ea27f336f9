# B2041: JSON rounded a whole bound above 2^53

**Found by** models testing the clients and the search.

**How it showed.** `"min": 1880000000000000100` gave 32 items below it.

**Cause.** Bounds are doubles, and only integer fields were checked for rounding.

**Fix.** A whole number that a double does not hold is refused, bare or in quotes. The ends of int64 pass, now also in Python, since callers write them for no bound.

**Test.** `RefusesAConditionThatWouldArriveAsAnother`, and `tests/test_awkward_values.py`.

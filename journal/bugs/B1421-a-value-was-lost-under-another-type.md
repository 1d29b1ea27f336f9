# B1421: a value in the item log counted as none where a generation had another type

**Found by** publishing a column of integers as floats, which is how pandas saves one with a gap. It was never released.

**How it showed.** A video that was set to age 18 passed `{"max": 12, "allow_missing": true}` in the next generation.

**Cause.** It was on purpose, so that no filter would go by the value that the change was to replace. But it lost an acknowledged change in silence.

**Fix.** `Attributes::Under` converts between int64s and floats, and between one value and a list. What cannot be converted, such as a number to a string, holds the rollout for `fresh-gap`, with the attribute and the count.
The log is read for that only if a type differs from the serving generation's.

**What is left.** A rollback never waits, so there such a value counts as none. The same goes for the serving generation while one with an inconvertible type is staged, since `items set` takes the newest type.

**Tests.** `AValueHoldsUnderEveryTypeThatCanHoldIt`, `ValuesThatAGenerationCannotHoldAreCounted`.

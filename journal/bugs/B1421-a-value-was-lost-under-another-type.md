# B1421: a value in the item log counted as none where a generation had another type

**Found by** publishing a column of integers as floats, which is how pandas saves one with a gap. It was never released.

**How it showed.** A video that was set to age 18 passed `{"max": 12, "allow_missing": true}` in the next generation.

**Cause.** It was on purpose, so that no filter would go by the value that the change was to replace. But it lost an acknowledged change in silence.

**Fix.** `Attributes::Under` converts between int64s and floats, and between one value and a list. What cannot be converted, such as a number to a string, holds the rollout for `fresh-gap`, with the attribute and the count.
The log is read for that only if a type differs from the serving generation's.

**That was half of it.** A rollback never waits, and `items set` takes the newest type while the older one still serves. In both cases the value still counted as none.

| Option | Why not |
|---|---|
| Refuse a set that some kept generation cannot hold | No value fits both a number and a string, so a rating could not be raised at all for hours |
| Hold the rollback | It is the way out of a bad generation |
| Keep the value from before | The change was made to end it |
| Hide the item from every request | Most requests do not ask about that attribute |
| A mask of such items in each `Column` | Every path that copies values (changes, merges of parts, `explain`) must carry it, and one that forgets fails open |

**Chosen.** Such a value becomes `kUnreadable`, a reserved list of two values, which those paths copy like any other. It fails every condition on the attribute, in masks and in block lists,
`allow_missing` or not. A cap on the attribute leaves the item out too, since an item without a value is not capped. A column without one adds no step to a mask's program.

**Tests.** `AValueHoldsUnderEveryTypeThatCanHoldIt`, `ValuesThatAGenerationCannotHoldAreCounted`, `HideAnItemWhoseValueTheTypeCannotHold`, `AValueThatTheTypeCannotHoldEscapesNoCap`.

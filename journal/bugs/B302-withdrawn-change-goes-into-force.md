# B302: a withdrawn takedown change went into force without its withdrawal

**Found by** a model testing the store and takedowns, after the fix of B250.

**How it showed**. A gateway hung, and `takedown add 8` waited for it. A `takedown remove 7` was stopped, and said that it was withdrawn. The first
command then put the removal in force, and 7 was served until the next change. With a `replace`, the whole list was gone.

**Cause**. A command puts in force the highest version that the gateways have read, which may be another's. The withdrawal was only stored. It took one
read of the record as proof that its change never would be in force.

**Fix**. Before a command writes the record, it looks above its version for one that withdraws a change at or below it. If there is one, it waits for
the gateways to read that. A withdrawal changes the upper half of the record's `takedowns_call`, which fails the write of a command that looked too
early. If the change is in force by then, its command puts the withdrawal in force, and says so.

**Test**. `TakedownTest.AWithdrawnChangeIsNotPutInForceWithoutItsWithdrawal`, `NorIfItIsWithdrawnJustBeforeAnothersWriteOfTheRecord` and
`AChangeThatGoesIntoForceAsItIsWithdrawnIsUndoneAtOnce` failed before.

**Cost**. One more listing for each write of the record, and a read of each version above. A command that meets a withdrawal waits for a hung gateway
anew. Commands of 0.4.0 and earlier do not look for withdrawals.

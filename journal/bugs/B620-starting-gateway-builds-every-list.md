# B620: a gateway that started built a takedown list for every long change

**Found by** a model testing the core.

**How it showed**. After 2,000,000 ids and six changes of 110,000, a gateway peaked at 320 MiB at each start, under a limit of 192. So did one that had been paused meanwhile.

**Cause**. `TakedownLookahead` kept a whole list for every 100,000 ids since the list that the node had applied, which at a start is none.

**Fix**. It builds one list for each reading, that of the last long change, and drops the earlier ones. Any other version is built from its steps if it comes into force.
A list stays only if its step was over a third of it, and so is not kept. The same case peaks at 145 MiB, and at 149 after a pause.

**Test**. `TakedownLogTest.ManyLongChangesAreReadAheadAsOneList` failed before.

**Cost**. If a version between long changes comes into force, a gateway builds its list then, as a replica always does.

**What failed**. Passing over the versions that are in force would not do: a gateway that wakes may read the store before it hears which those are.

# B750: on a slow store, waiting takedowns came into force one at a time

**Found by** a model testing the fixes of takedowns.

**How it showed**. 24 commands waited while each call to the store took 0.3 s. They were all in force after 65 s, against 20 s before the fix of [B664](B664-stalled-command-brings-a-killed-change.md).

**Cause**. That fix looks once more before the write. A sign that has changed is dated to the look before, which was over a lease ago. So every living command seemed silent, and the shared write was given up.

**Fix**. It goes on looking for up to 3 s, in which each living command gives its next sign. The same 24 commands then ended after 23 to 30 s.

**Test**. `TakedownTest.ACommandThatIsSlowEachTimeStillCarriesThoseThatWait` fails without the fix.

**Cost**. Up to 3 s for a command that was held up.

**What failed**. The first test slowed every read of the store, and so also those of its own mock gateway. It failed with the fix too.

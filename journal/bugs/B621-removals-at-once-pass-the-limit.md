# B621: long removals or many short additions at once took a gateway past its memory limit

**Found by** two models, testing the core and the operator's tools (as B663). It is a hole in B461's fix.

**How it showed**. With 3,000,000 ids under a limit of 192 MiB, six removals of 120,000 at once took a gateway to 282 MiB, and 40 additions of 10,000 to 212.

**Cause**. The gateway held a list for every 100,000 ids that waited, and commands counted those only for long additions.

**Fix**. That of [B620](B620-starting-gateway-builds-every-list.md), and short changes build no list ahead, however many wait. The peaks are now 144 to 179 MiB (two runs) and 139.

**Test**. `TakedownLogTest.ManyLongChangesAreReadAheadAsOneList` and `ManyShortChangesAreReadAheadAsNoList` failed before.

**Cost**. None seen. A long addition still counts a list for each that waits, which is now more than nodes hold. Changes at once may still take a table or two more than one alone, for a moment.

**What failed**. One list for all that waits left the short additions at 212 MiB. Refusing removals was not tried, since they are the remedy for a list that is too long.

# B220: `takedown add 1,034` took down 1 and 34

**Found by** a model testing the runbook.

**How it showed**. The command exited 0, and item 1034 was still served.

**Cause**. Every comma in an argument parted two ids.

**Fix**. An argument whose commas could group digits is refused. It came with the fix of B20.

**Test**. `ParseIdArgument.CommasPartIdsUnlessTheyCouldGroupDigits`.

**Cost**. Two ids such as 1 and 234 need a space between them.

# B2361: the upgrade of a restored cluster appended old writes again, over a later export

**Found by** a model testing the operator's tools.

**How it showed**. 0.6.0 had restored a log that was behind a generation, and then published later ones. After the upgrade, an age rating that the last export had corrected was back, and so was a dropped video.

**Cause**. The fix of B2015 repeated everything since the restore, above every index's position.

**Fix**. It repeats only what lies beyond the positions of all generations that were stored after the restore.

**Test**. `WhatALaterExportHasAbsorbedIsNotAppendedAgain`, which fails without the fix.

**Cost**. A rollback to the generation from before the restore still ignores what those later ones absorbed, up to its own position.

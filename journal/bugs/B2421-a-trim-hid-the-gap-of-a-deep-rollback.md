# B2421: after a rollback past a retired run, `items missing` listed none of its videos

**Found by** a model testing the operator's tools.

**How it showed.** Five videos were added to run b, and c's export had them. Hours later a rollback from c to a dropped them, and the list was empty.

**Cause.** Against a rollback target, only its own run's trimmed additions counted.

**Fix.** Against a generation that was rolled back, those of all runs count. Counting them for every target would read two catalogs at each `fill_gaps`.

**Test.** `TheGapOfARollbackHasTheRunsBetweenThatAreGone`, which failed before.

**Cost.** After such a rollback, each list reads the ids of both catalogs.

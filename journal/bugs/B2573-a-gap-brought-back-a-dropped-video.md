# B2573: with one run staged in two models, `items missing` brought back a dropped video

**Found by** a model testing the fix of B2571, which caused it.

**How it showed.** `wide` had a gap after a rollback, and staged a refresh that had dropped one of those videos. `default` staged the same run with that video. It was listed, and once added it served in the refresh.

**Cause.** A serving generation's gap was filtered by each staged catalog in turn, and the union was listed.

**Fix.** Only ids that all staged catalogs of the run have are listed.

**Test.** `AServingGenerationsGapBringsBackNothingThatAnyStagedOneHasDropped`, which failed before.

**Cost.** The other videos are listed only once those rollouts have ended.

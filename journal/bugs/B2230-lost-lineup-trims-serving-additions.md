# B2230: with a lineup lost, the trimmer deleted a serving model's additions

**Found by** a model testing the operator's tools.

**How it showed.** The store lost the newest list of models, which etcd still had. Six hours later the second model's additions were deleted, while it served.

**Cause.** The kept generations were those of the store's list alone, and a lost version reads as the one before.

**Fix.** They go by the newer of the two lists.

**Test.** `AModelWhoseLineupTheStoreHasLostKeepsItsAdditions`.

**Cost.** None.

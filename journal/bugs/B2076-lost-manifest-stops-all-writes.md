# B2076: one lost manifest stopped every model's writes

**Found by** a model reviewing the design.

**How it showed.** The store lost the manifest of a second model's held generation. Every `items add` and `items set` failed.

**Cause.** The list of kept generations failed on any such loss. It left out a rollback target whose manifest was missing, so the trimmer would have deleted that run's additions.

**Fix.** Such a generation stays in the list, with its run's name from its claim. Its additions are kept. Only additions to that run fail, and they name the manifest.

**Test.** `test_a_lost_manifest_of_another_model_stops_no_addition` and `ARollbackTargetWhoseManifestIsLostKeepsItsAdditions`.

**Cost.** Reading the list takes two more listings of the store.

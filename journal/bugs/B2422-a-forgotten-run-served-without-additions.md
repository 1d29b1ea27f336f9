# B2422: an old index of a forgotten run went live without its additions, fixed in part (open)

**Found by** a model testing the operator's tools.

**How it showed.** It was published as a new model's first generation, hours after two runs had been trimmed.

**Cause.** The log's head keeps only the run that is trimmed furthest (B2003).

**Fix.** `publish` and the hold also ask the lasting records of trimmed ids.

**What is left.** A model testing the fix showed the same for a run that 0.6.0 has forgotten. That release left no trace of its additions, so the store is exactly that of a run that had none, and no check can tell them apart. Refusing every index with an early position would refuse sound new models. The upgrade steps say to export such a run anew. `tests/known_bugs/test_open_retention.py` shows it.

**Test.** `ARunThatIsForgottenIsStillTrimmed`, which failed before.

**Cost.** A trim that was recorded and then refused counts too, so such an index needs a later position.

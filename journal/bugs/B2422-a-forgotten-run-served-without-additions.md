# B2422: an old index of a forgotten run went live without its additions

**Found by** a model testing the operator's tools.

**How it showed.** It was published as a new model's first generation, hours after two runs had been trimmed.

**Cause.** The log's head keeps only the run that is trimmed furthest (B2003).

**Fix.** `publish` and the hold also ask the lasting records of trimmed ids.

A model testing the fix showed the same for a run that 0.6.0 has forgotten. That release left no trace of its additions, so the store is exactly that of a run that had none. Refusing every index with an early position would refuse sound new models.
So the [conversion](../conversion.md) bars only the runs whose generations 0.6.0 has all logged, up to the furthest trim. `OldGenerations.AnOldIndexOfARunThatMayHaveBeenForgottenIsRefused` shows that.

**Test.** `ARunThatIsForgottenIsStillTrimmed`, which failed before.

**Cost.** A trim that was recorded and then refused counts too, so such an index needs a later position.

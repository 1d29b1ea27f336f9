# B2002: after a trim, an index without `--position` dropped additions

**Found by** a model that let hours pass for the controllers.

**How it showed.** A refresh had absorbed five additions, and the log was trimmed. An index that lacked them, and had no `--position`, went live unheld.

**Cause.** Only a stated position was checked against the trim, and the gap passed over what was trimmed.

**Fix.** No position counts as 0. An index is refused if its own run, or a kept run of its model, is trimmed beyond its position.

A run that is no longer kept is trimmed whole, and may have been another model's. Refusing for that would stop every slow job beside a quick model.
So the two catalogs are compared instead, and the generation is held if it lacks any serving item. That is skipped if both state a position, and the staged one's is no earlier.

The trimmer also reads the kept generations again just before each trim, since one may have been staged during its sweep.

| Option, not built | Why not |
|---|---|
| Keep all runs' additions back to the oldest serving position | The log's head lists every run, so one idle model would let it grow without bound. |
| Keep the ids of what is trimmed | It grows too, and tells nothing of what 0.6.0 has trimmed. |

**Test.** `AnIndexWithoutAPositionNeedsTheWholeLog`, `RunsThatAreGoneStillCount` and `AGenerationThatIsStagedDuringASweepKeepsItsAdditions`.

**Cost.** A pipeline that adds videos, and whose exports drop some, needs `--position` once the log has been trimmed.

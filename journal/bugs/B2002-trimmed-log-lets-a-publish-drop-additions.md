# B2002: after a trim, an index without `--position` dropped additions

**Found by** a model that let hours pass for the controllers.

**How it showed.** A refresh had absorbed five additions, and the log was trimmed. An index that lacked them, and had no `--position`, went live unheld.

**Cause.** Only a stated position was checked against the trim, and the gap passed over what was trimmed.

**Fix.** No position counts as 0. An index is refused if its own run, or a kept run of its model, is trimmed beyond its position.

A run that is no longer kept is trimmed whole, and may have been another model's. Refusing for that would stop every slow job beside a quick model.
[B2232](B2232-catalogs-cannot-stand-in-for-the-trimmed-log.md) says how its additions count.

The trimmer also reads the kept generations again just before each trim, since one may have been staged during its sweep.

| Option, not built | Why not |
|---|---|
| Keep all runs' additions back to the oldest serving position | The log's head lists every run, so one idle model would let it grow without bound. |

**Test.** `AnIndexWithoutAPositionNeedsTheWholeLog`, `RunsThatAreGoneStillCount` and `AGenerationThatIsStagedDuringASweepKeepsItsAdditions`.

**Cost.** Once a pipeline has given `--position` for long enough to have a kept run trimmed, it must go on giving it.

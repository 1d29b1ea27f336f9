# B2003: a trimmed `--position` passed once its run's additions were all deleted

**Found by** a model that let hours pass for the controllers.

**How it showed.** An old index was published again after its run had been forgotten. It went live without the five videos that had been added after its position.

**Cause.** The log forgot how far a run was trimmed when it forgot the run.

**Fix.** The run that is trimmed furthest stays in the log, with no items. A new field would not do, since a leader of 0.6.0 drops it. [B2002](B2002-trimmed-log-lets-a-publish-drop-additions.md) has the checks that use it.
What 0.6.0 has forgotten is covered from the next trim on.

**Test.** `RunsThatAreGoneStillCount`.

**Cost.** About 2 kB in each entry of the log.

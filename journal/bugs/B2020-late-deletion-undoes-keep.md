# B2020: a late deletion undid a confirmed `keep`

**Found by** a model testing the connectors.

**How it showed**. A proxy held up the DELETE of `keep --undo`, and passed it on after the next `keep`. Five publishes later the generation was gone.

**Cause**. Each `keep` of a generation wrote the same key.

**Fix**. Each also writes a mark with a random part, and `--undo` deletes the marks that it lists. The old name is still written, for a leader of 0.6.0. [B2270](B2270-repair-deletes-before-it-writes.md) had the same mistake.

**Test**. `Retention.LateDeletionsOfAnUndoLeaveALaterKeep`, and `TheMarkOfTheLastReleaseIsReadAndWritten`.

**Cost**. The `keep --undo` of 0.6.0 cannot undo a later release's `keep`, and says that its outcome is unknown.

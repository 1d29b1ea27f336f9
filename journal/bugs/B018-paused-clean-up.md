# B18: a clean-up that is paused for 90 s may delete a file that was published again (open)

**Found by** a model reading the project's records.

**How it showed**. In a test only. The sweep must stop between its last look at the clock and one deletion, and that very file must be published again
before it wakes.

**Cause**. A file's key is its digest, and a deletion is unconditional. After two minutes a publisher takes the sweep for dead.

**Fix**. Only narrowed. A deletion's retries now end well within the notice's life, and the next clean-up names a file that the serving generation
lacks, in `status`. Publishing again mends it.

**Test**. `Sweep.ADeletionThatOutlastsItsNoticeSparesAFileThatWasPublishedAgain` shows the loss, as an expected failure.

**Cost**. None.

**What failed**. No order of writes can help: the publisher cannot tell a dead sweep from a paused one, and the deletion that then arrives is the same
request as a timely one. `If-Match` does not tell them apart either, since the bytes are the same. That leaves two ways, and neither was built.

A publisher could wait for the notice however long it stays. Then a controller that is killed in mid-sweep, which is far more common, blocks every
retry of that export until an operator steps in.

Or the file could take a new key, which the manifest names. That is a change of format that no running node of an earlier release could follow.

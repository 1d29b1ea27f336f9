# B18: a clean-up that was paused for 90 s could delete a file that was published again

**Found by** a model reading the project's records.

**How it showed**. In a test only. The sweep must stop between its last look at the clock and one deletion, and that very file must be published again
before it wakes.

**Cause**. A file's key is its digest, and a deletion is unconditional. After two minutes a publisher takes the sweep for dead.

**Fix**. The deletion cannot be stopped, so it is made harmless. The notice of a sweep that never ended is kept for 30 days. Whoever stages a file or a manifest
that such a notice names stores a spare, under a key that no earlier sweep knows. Each sweep puts back what has a spare and is missing, and one that
was held up does so as it wakes. A spare goes with its original.

**Test**. `Sweep.ADeletionThatOutlastsItsNoticeSparesAFileThatWasPublishedAgain` failed before. `StoreTest.ACopyOutlastsItsOriginal` covers both stores.

**Cost**. Two listings for each staging, and one for each sweep. After a controller was killed in mid-sweep, the files that it had named take twice the room if they
are published again. If a deletion arrives when its sender is gone, the file is missing until the next sweep, at most ten minutes later.

**What failed**. No order of writes can help: the publisher cannot tell a dead sweep from a paused one. `If-Match` does not tell the deletions apart, since the
bytes are the same. Other part sizes would change only a large file's `ETag`, and MinIO is reported to ignore the header on a deletion.

A publisher could wait for the notice however long it stays. Then a controller that is killed in mid-sweep, which is far more common, blocks every
retry of that export until an operator steps in. A new key that the manifest names is a format that no node of an earlier release could follow. Nodes' copies
cover only the generations that they hold.

# B2011: `items repair` deleted an intact pack after one bad read

**Found by** a model testing the item log. A model that reviewed the design found the twin.

**How it showed.** One reply of S3 had a wrong byte, and the repair deleted the only copy of 24 additions. A plain segment was likewise given up for good, even if it was restored.

**Cause.** The repair deleted damaged objects so that readers would take others, and believed a single reading.

**Fix.** Everything is read twice before it counts as lost, and the repair deletes nothing. Readers go around a damaged object by themselves.
The log names a damaged pack for which other objects stand in, so the packer writes a new one, and the trimmer deletes the old one six hours later.
Even two bad replies cost nothing, since readers read what they can in a hole.

**Tests.** `BadRepliesCostNothing`, `APackAndItsSegmentsStandInForEachOther` and `WhatIsRestoredAfterARepairIsReadAgain`.

**Cost.** A damaged object in a hole stays in the store, and each replica that starts with an empty disk reads it.

# B2420: a publish dropped a video that had been added twice

**Found by** a model testing the operator's tools.

**How it showed.** A video was added before an export's position, and again after it. Another run went live with it, and then that export dropped it, unheld.

**Cause.** The fix of B2036 took a repeated id for a copy from another model, unless it was added to the serving run itself.

**Fix.** An addition to any run that the model has had is an upload. The log of generations names those runs. Trimmed additions all count.

**Test.** `ASecondUploadToAnEarlierRunOfTheModelCounts`, which failed before.

**Cost.** The hold and `items missing` list the log of generations once for each comparison.

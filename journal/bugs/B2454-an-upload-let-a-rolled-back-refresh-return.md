# B2454: after one upload, a job brought back what was rolled back

**Found by** a model testing the clients.

**How it showed.** A refresh with `--mean-recall 0.5`, or with all age ratings 0, was rolled back. The job's next run went live unheld if a video had been added meanwhile.

**Cause.** The log knew a generation by digests of its whole catalog, with its position.

**The fix of 0.7.0.** It also keeps a digest of the flags alone, and the attributes' digests of 16 items that overlapping catalogs choose alike. An export of the serving run is held if it repeats the flags or the sampled changes of a generation that was rolled back, and no later good one had them. The hold says which of the two it repeats, and of which generation.

**What failed.** A model testing the first fix showed that it held nothing if 0.6.0 had built the good index, which then has no sample.
Another showed that it missed a refresh that had dropped its attributes, or made one a list. So the log now has a digest of the attributes' names and types too.

**What that left.** Wrong values in a few items escape the sample, as do wrong values beside an attribute that changes in every export. An exact comparison needs the rolled-back files, which the clean-up deletes.
Nor is a `--shards` held that was rolled back, if the catalog has changed. It changes no answer.

**Fix.** The sample and the digests of flags and types are gone. A rollback [marks the run](../rollback-marks.md), and its next export is held whatever it contains.

**Tests.** All five cases of `test_an_upload_lets_no_job_bring_back_what_was_rolled_back`, of which 0.7.0 failed two, and `rollback_marks_test.cc`.

**Cost.** One `accept` after each rolled-back refresh.

# B3140: A rollback to the mended export lifted the faulty one's mark

**Found by** a model that tested 0.8.0 from its promises, before its release.

**How it showed.** A refresh with wrong ratings was rolled back, and the mended one accepted. Any later rollback to the mended one, even that of a restore, let a retry of the faulty job go live unheld.

**Cause.** A rollback lifted the marks of every earlier export of its target's run, also of those that had been undone before the target was published.

**Fix.** It lifts only the marks of what its target was built on, and of that very export.

**Test.** `RollbackMarks.GoingBackToTheMendedExportLeavesTheFaultyOneHeld`.

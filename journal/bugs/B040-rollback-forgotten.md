# B40: the `rolled-back` hold was forgotten after 17 generations, and missed a new name

**Found by** a model testing `publish`.

**How it showed**. A backfill published the bad run a day and a half later, or the pipeline exported the same checkpoint under its next name. Both
were acknowledged.

**Cause**. The command matched the run's name among the 16 markers that are kept. It also missed a rollback that was committed and not yet marked.

**Fix**. The log of generations is never cleaned up, and has short digests of each one's name, catalog and weights. The controller reads it once the
floor is acknowledged, so no rollback is missed. For a generation of an earlier release, which has no digest of its weights, `publish` names the run
that it finds the pair to be.

**Test**. `Decisions.ARolledBackModelIsHeldHoweverLongAgo`, `AndUnderAnotherName` and `AndIfItWasStagedJustAsTheRollbackWasCommitted` fail without it.

**Cost**. One listing of the log for each publish and clean-up.

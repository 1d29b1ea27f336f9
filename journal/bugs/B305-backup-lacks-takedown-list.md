# B305: a backup by the runbook could lack the takedown list

**Found by** a model testing the fixes to the store.

**How it showed**. A clean-up ran while `tar` was among the large files. The restored cluster refused every request.

**Cause**. The clean-up moves the list from its changes into a checkpoint. In the order of names, the copy read the checkpoints before that and the
changes after.

**Fix**. The runbook has a pass in between, which copies the changes before the checkpoints. The same tester found that the restore's own rollback
made a model that was published during the backup count as rolled back. Only a generation with a marker now counts as having served.

**Test**. `test_a_backup_that_is_taken_during_a_publish_is_restored_by_the_runbook` now has a compaction at that moment, and
`Decisions.ARollbackThatOnlyRenumbersARestoredStoreUndoesNothing` the other case. Both fail without their fix.

**Cost**. The small objects are copied twice.

**What failed**. A copy in the order of names can still lack the list. `recover` and `cluster up` then say so, and gateways refuse. Keeping the changes
for some hours after their checkpoint would cover that too, and was not built.

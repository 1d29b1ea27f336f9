# B2274: the clean-up deleted what a backup under way still needed

**Found by** two models, one testing the operator's tools and one the fixes to the store.

**How it showed**. Four refreshes, or a `forget`, came between the first pass and the third. The restored cluster had no whole generation. A `model delete` at that time left the copy a route to a model without files.

**Cause**. Files were deleted as soon as their generation was no rollback target. Nothing told the clean-up of the copy.

**Fix**. The manual's backup now lies between `genpin backup begin` and `genpin backup end`, which store and delete a hold. While there is one, no file, manifest, takedown list or part of the item log is deleted, nor a floor's first marker.
The clean-up looks for holds after it has decided what is unused, so the two need no handshake. A hold ends after 24 hours, or when the store is full, and `backup end` then fails. `status` names one that is six hours old.

**Test**. `tests/test_backup_beside_commands.py`, for a directory and a bucket, the `SweepBesideBackups` tests and `NothingIsTrimmedDuringABackupHoweverLongItTakes`. With holds ignored they failed, but for the one about a hold that must be ignored.

**Cost**. Two more steps in a backup, and room for what is published during it. `forget` meanwhile succeeds, and says that the files go when the backup ends. A copy without those steps is as exposed as before, and `recover` says what it lacks.

**What failed**. At first holds were only counted, and a model testing the fix had one backup's `end` succeed on another's hold. Now `end` takes the id that `begin` prints.
It also found that a store with room for a byte, but not for a publish, kept its hold, and that both commands succeeded under a leader of 0.6.0. An upload that lacks room now ends the holds, and such a controller is refused.

**What was weighed**. Reserving only what serves at `backup begin` misses a cutover just before the first pass.

**What was tried for a copy without those steps**. A trial kept every generation's files for six hours after it had retired. Then nothing bounds the store: it keeps all that is published in that time, and a full store takes no takedown.
Thirteen of the clean-up's 46 tests failed, among them those on how many generations stay, so it was taken out. No delay can help after `forget`, which promises to delete at once, and a copy only reads, so the store cannot tell that one is under way.

**Fixed in 0.8.0** by the [inventory](../inventory.md). Files now wait six hours after their release, and a full store ends the wait, which is what that trial lacked. `genpin backup --to` needs no steps.
`test_a_copy_without_a_hold_has_what_served_during_its_first_pass` and `tests/test_backup_command.py` show both. A copy by other tools without `backup begin` can still lack what `forget` or a full store deletes meanwhile, which the manual says.

# B2: a rollback through a copy of the store said `refused`, and served

**Found by** a model testing backup, restore and upgrade.

**How it showed**. `--timeout` ran out during the cutover. The command reported that generation 3 never serves, and generation 3 answered.

**Cause**. The `dead` verdict went to the copy, and the controller's `cleared` to the real store.

**Fix**. A verdict is given only beside the very claim that it is about (`StoreLayout::GiveVerdictOn`), and a controller clears no generation whose
claim its store lacks. `Withdraw` also looks at the record, and does not call a generation dead that an earlier release's controller has committed.

**Test**. `StoreCopies.ACommandThatGivesUpThroughACopyTellsTheTruth` fails without the controller's check, and the level case of
`test_a_rollback_through_a_copy_is_refused_and_never_serves` with 0.4.0.

**Cost**. Two reads for each `dead` verdict, and one for each `cleared`.

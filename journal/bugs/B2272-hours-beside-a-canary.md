# B2272: the hours that a generation served beside a canary did not count

**Found by** a model testing the operator's tools.

**How it showed**. It served seven hours beside a canary, which was then promoted. Three publishes later it was deleted.

**Cause**. Its service was counted until its successor's verdict, which a canary gets when it opens. A retreat also counted as a rollback, and so displaced the proven model.

**Fix**. Service runs from one floor's first marker to the next one's. A rollback to the generation that serves anyway proves nothing.

**Test**. `Sweep.TheHoursBesideACanaryCountForTheFloor` and `ARetreatDoesNotDisplaceTheModelThatWasRolledBackTo`.

**Cost**. None.

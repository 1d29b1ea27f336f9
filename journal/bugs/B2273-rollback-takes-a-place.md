# B2273: a rollback to an older generation deleted one of the last four

**Found by** a model testing the operator's tools.

**How it showed**. After five publishes and a rollback to the first, which was kept, the second was gone.

**Cause**. The clean-up counted sets of files, also those that a rollback had brought back.

**Fix**. It also keeps the last four sets that were published.

**Test**. `Sweep.ARollbackTakesNoneOfTheFourPlaces`.

**Cost**. A generation's room after such a rollback.

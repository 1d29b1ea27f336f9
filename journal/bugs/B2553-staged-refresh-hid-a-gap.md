# B2553: a staged refresh hid the serving generation's gap from `items missing`

**Found by** a model that read the code.

**How it showed.** In a unit test, the items that a rollback had dropped were no longer listed once a refresh that had them was staged. So `fill_gaps` would leave them unserved for as long as that was held.

**Cause.** Of a run's generations only those nearest to a cutover were compared.

**Fix.** The list also has what the serving generation lacks, if the refresh's catalog has it. The whole of that gap would bring back what the refresh has dropped.

**Test.** `AStagedRefreshDoesNotHideTheGapOfARollback`.

**Cost.** A listing with `--from-run` makes two comparisons while a refresh is staged.

# B38: a retried old task replaced a newer model

**Found by** a model reading the project's records.

**How it showed**. Monday's task was run again after Tuesday's, and went live without a word.

**Cause**. Only a run that had been rolled back was held.

**Fix**. A model that has served and was replaced is held as `older`. So is an earlier catalog of the serving run, and a run that was first staged
before the serving one was. `publish --allow-older` and `accept` let it go on. The controller decides, from the log of generations, so earlier
releases' commands are held too.

**Test**. `test_a_retried_old_task_is_held_unless_it_is_allowed` fails with 0.4.0. `Decisions` has the variants.

**Cost**. A pipeline that goes back to an earlier run on purpose needs the flag. The test harness adds it when a test publishes an export again.

**What failed**. An old task that never got as far as staging looks new: nothing in an export says when it was trained.

# B75: after the runbook's recovery from a lost store, users with `min_generation` were refused

**Found by** a model reading the project's records.

**How it showed**. The new cluster's ids began at 1.

**Cause**. Nothing could carry the ids on, and the runbook had no step for it.

**Fix**. `publish` and `rollback` take `--above N`, and later ids follow on. The runbook's steps for a lost store and for a backup use it.

**Test**. `test_a_backup_that_is_taken_during_a_publish_is_restored_by_the_runbook` asks with the lost cluster's last id, and fails with 0.4.0.
`Recovering.ANewClusterCanGoOnAboveTheIdsOfALostOne`.

**Cost**. None.

**What failed**. No default can do this: the store that knew the ids is what was lost, and a first generation is 1.

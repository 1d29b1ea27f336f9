# B27: the tower that `publish` stored was not the one that it checked

**Found by** a model testing `publish` with real models.

**How it showed**. Training saved its next checkpoint over the tower while `publish` tried it. With few rows moved, the next run's
tower served with this run's index. With many, no gateway became ready, and the run's name was spoilt.

**Cause**. The tower's files were read once for the trial, and again for their digests.

**Fix**. The tower's process hashes the bytes that it loads, and the manifest gets those digests. An upload of other bytes fails,
before the run is recorded. If that process is killed during the checks, its successor must find the same bytes.

**Test**. `test_a_tower_that_is_replaced_during_its_trial_is_not_stored`, which failed before.

**Cost**. None: the second reading is gone.

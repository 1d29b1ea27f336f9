# B426: a late tower went live with the next run's vectors if it was calibrated again

**Found by** a model testing the clients and connectors.

**How it showed**. An int8 export of the serving checkpoint, calibrated on other requests, passed with all vectors new.

**Cause**. Other scales counted as training, and their rounding moved the known answers.

**Fix**. Two towers are one checkpoint's if they differ only in single numbers, or, if quantised, in no matrix.

**Test**. `test_a_late_tower_is_known_though_it_was_calibrated_again`, which failed before.

**Cost**. A quantised tower of which only biases are trained needs `--frozen-user-tower`.

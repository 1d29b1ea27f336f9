# B2372: a wrong digit in a backup's `cluster.json` is believed

**Found by** a model testing the fixes to the store.

**How it showed**. `recover` found generation 0 and takedown list 0. After a publish, a taken-down video was served.

**Cause**. The file has no checksum, so markers and lists passed for another cluster's. The clean-up then overwrote the intact spare of B2368.

**Fix**. The spare is sealed, and decides at a recovery. Only a leader, which has checked the file against etcd, writes the spare.

A node that starts before the recovery still joins under the wrong id. It serves nothing, and says to empty its data directory. The first test raced with that, and now recovers first.

**Test**. `test_a_wrong_digit_in_the_settings_loses_no_generation`, which failed before.

**Cost**. None.

# B235: `GenpinDamagedFile` missed damage that was found at two starts in a row

**Found by** a model testing the operator's tools.

**How it showed.** The alert was silent the second time, which is when the disk should be replaced.

**Cause.** The counter read 1 before the restart and 1 after it.

**Fix.** Nodes export `genpin_last_damage_timestamp_seconds`, and the alert also fires when that changes.

**Test.** "damage at a second start is noticed" in `deploy/monitoring/alerts_test.yml`, which fails with the earlier rules.

**Cost.** None.

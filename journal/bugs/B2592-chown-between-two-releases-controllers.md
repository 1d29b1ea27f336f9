# B2592: after a `chown` between the controllers of two releases, the store passed for a copy

**Found by** a model testing the operator's tools.

**How it showed**. The controllers of 0.6.0 stopped, and the store got a `chown -R` or a snapshot by `cp -al`. The new controllers called it a copy, and `items add` failed until the first replica was upgraded. Nothing was lost. Since B2611, rollouts and takedowns wait too (B2613).

**Cause**. 0.6.0 noted only the `ctime` of the store's settings, which both commands move. Its nodes report no stamp that could speak for the store.

**Why it stays**. A true copy differs from what 0.6.0 noted in just the same way, and a controller on one confirmed additions that were then lost (B2364). No change was tried. The upgrade's steps say to avoid it.

**Test**. `tests/known_bugs/test_open_store_copies.py`, with a record and nodes that have no stamp. It missed the bug in one run of five on crowded cores, so it is not strict.

**Gone in 0.8.0** with the stamp; see [the store's identity](../store-identity.md). The first new leader goes by the `--store` of the last, which etcd has: `Identity.TheFirstLeaderAfterAnUpgradeRecordsTheAddressOfTheLast`.

# B2018: `items add` and `keep` were confirmed in the midst of an upgrade, and did not hold

**Found by** a model testing the operator's tools.

**How it showed**. With one replica still of 0.5.0, half of the answers lacked an added video. A leader of 0.5.0 deleted a kept generation.

**Cause**. Only canaries, models and leases asked whether the upgrade had ended. And `recover` forgot that it had, so that 0.5.0 could act again.

**Fix**. `keep` and `forget` ask too. The leader refuses every change of items while it sees such a node, whichever client sends it, and lets changes wait while it is making sure.
The store's key `upgraded` remembers the end of the upgrade, for `recover` and for a restored etcd. In a store of 0.6.0, which lacks it, a lease or a canary shows the same.

**Test**. `Retention.NeitherIsConfirmedWhileAnEarlierReleaseMayLead`, `Retention.TheEndOfAnUpgradeOutlastsEtcd` and `tests/test_lost_records.py`.

**Cost**. After the first `recover` on a store that has no such key, changes of items wait for 8 s, or for up to ten minutes if a node is lost just then.

# B2275: a restored etcd snapshot brought back a drain that was undone

**Found by** a model testing the operator's tools.

**How it showed**. The replica was drained again, and failed `/readyz`. No copy was lost.

**Cause**. Drains were only in etcd's record, so nothing showed that its list was old.

**Fix**. The list has a version, and the store a copy. The leader, `recover` and `drain` drop the names that a later copy lacks. They add none, so a new cluster on a backup inherits no drain.
`drain` still works while the store is away, and the leader then stores the copy when it is back.

**Test**. `test_a_drain_stays_undone_when_etcd_is_restored`, which failed before the fix.

**Cost**. The leader lists `drains/` whenever it looks at the lineup. `drain` waits up to 3 s longer for a silent store.

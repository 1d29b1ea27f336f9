# B2466: a wrong digit in a live store's `cluster.json` was copied over its spare

**Found by** a model testing the operator's tools.

**How it showed**. A later `recover` believed it. With a shorter `permit_ms`, a change of a route was acknowledged while a gateway still went by the old one.

**Cause**. The fix of B2372 let the leader's file win over the spare, though the leader had checked only the cluster's id.

**Fix**. An intact spare of the same cluster is never replaced. `status` names the damage, and `recover` mends it. At first, damage from before the store's first spare was still copied. Now the spare is made from etcd's record, and never from the file.

**Test**. `test_a_wrong_digit_in_a_live_store_does_not_reach_the_spare`. Its case without a spare failed before the second fix.

**Cost**. None.

**Older stores**. One that no controller of 0.7.0 has led has no spare, and `recover` believed its file. With a wrong id, the takedown list was then refused as another cluster's.
Now a recovery first [sets the file right](../conversion.md#what-cannot-be-converted) by the store's sealed objects: `test_a_wrong_digit_in_an_old_backup_is_set_right`. Nothing confirms `replicas`, on which no answer depends.

# B2466: a wrong digit in a live store's `cluster.json` was copied over its spare

**Found by** a model testing the operator's tools.

**How it showed**. A later `recover` believed it. With a shorter `permit_ms`, a change of a route was acknowledged while a gateway still went by the old one.

**Cause**. The fix of B2372 let the leader's file win over the spare, though the leader had checked only the cluster's id.

**Fix**. An intact spare of the same cluster is never replaced. `status` names the damage, and `recover` mends it.

**Test**. `test_a_wrong_digit_in_a_live_store_does_not_reach_the_spare`.

**Cost**. None. Damage from before the store's first spare is still copied.

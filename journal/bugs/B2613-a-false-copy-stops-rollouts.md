# B2613: where the real store was taken for a copy, no rollout or takedown was confirmed

**Found by** a model testing the fix of B2611, which caused it.

**How it showed.** `rollback` and `publish` failed after B2592's `chown` during the upgrade. So they did on S3, after `recover` had stored `cluster.json` again while one gateway was denied the store.
After the `chown`, `takedown add` also fails, and says that it cannot tell whether the change is in force. In one run the item was no longer served.

**Cause.** In both, the store's stamp has changed, and the nodes do not bear the new one out. Such a false alarm used to stop only changes of items. We wrongly took it to stop the commands too.

**Why it stays.** It was found after the last change to the product, so no fix was tried. To undo B2611 would bring back answers from a retired generation, which is worse than a wait that names its cause. In both cases a rollback passed after `recover --adopt-store`.

**Test.** `test_a_change_of_owner_during_the_upgrade_stops_no_rollout` is expected to fail. It showed the bug in two runs of five, for a cause that we did not find, so it is not strict.

**Gone in 0.8.0** with the stamp; see [the store's identity](../store-identity.md). Neither a `chown` nor a rewritten file changes an address. `Identity.TheFirstLeaderAfterAnUpgradeRecordsTheAddressOfTheLast` takes the place of that test.

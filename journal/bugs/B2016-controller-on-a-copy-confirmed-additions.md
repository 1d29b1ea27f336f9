# B2016: a controller on an outdated copy of the store confirmed additions into the copy

**Found by** a model testing the item log.

**How it showed.** A standby had a copy that was four entries behind. It took the lead and confirmed an `AddItems`. No replica could read that, or anything after it.

**Cause.** The writer built on etcd's head without looking for it in its store.

**Fix.** It writes nothing unless its store has the head's entry. A controller whose store lacks it is unfit, so it gives way, and `status` names it.
If the cluster's own store has lost that entry, `items repair` or `recover --adopt-store` stores a successor from etcd's copy.

**Tests.** `NothingIsConfirmedIntoAStoreThatLacksTheHeadOrHasAnother`, `test_a_controller_on_a_copy_that_lacks_the_logs_end_does_not_lead` and `item_loss_simulation_test.cc`.

**A twin.** A model testing the fix found that a copy that lacks no entry still passed. The leader now also asks whether the nodes share its store. `test_a_controller_on_a_level_copy_confirms_no_addition` covers that.

**Cost.** Each controller reads etcd's head and one entry every 2 s. A new leader takes no write while the newest entry is missing, until the repair.

# B2460: a takedown that was called pending could be dropped

**Found by** a model reading the code.

**How it showed**. A command gave up while no controller ran, and said that its change stays pending. If the store then lost or denied that object, the leader refused the change, and nobody was told. The clean-up itself deleted it after six hours.

**Cause**. The ticket in etcd only named the change. The clean-up did not look at the queue.

**Fix**. The ticket has a copy of a change of up to 250 ids, unless the command's store is not the leader's. A leader uses it once it knows that its own store is the nodes'. A queued change does not age.

**Test**. `AShortChangeThatWasCalledPendingTakesEffectThoughTheStoreLosesIt`, `LogTest.AChangeWithACopy*` and `TheStoredChangeOfAPendingTakedownStays`.

**Cost**. Up to 2 kB in etcd for each pending change. A command makes one more call each to etcd and the store.

**What is left**. A longer change that the store loses or withholds is still dropped, as its command warns: `tests/known_bugs/test_open_takedowns.py`.
etcd cannot hold millions of ids. Leaving the change in the queue would stop all later takedowns (B2074), and applying it late could undo one of them.

**What failed**. At first a leader that could not show its store to be the nodes' kept such a ticket for ever. Seed 494 of the takedown simulation found that. After 15 s it now gives the change up, as before. A model testing the fix showed that this drops a short change if no node runs for that long, which the same file shows.

**Fixed in 0.8.0.** With no node, [the store's address](../store-identity.md) tells the leader that it has the right store, so a short change is never given up. A command that still waits stores a lost long change again.
One whose command has gone has no copy left, and no design can apply it. The leader notes it in etcd before it drops the ticket, and `status` shows it until the same ids are given again or the list is replaced. So it is with any other refusal that no command has heard.
Raising the 250 ids would only have moved the limit. The tests are in `tests/test_pending_takedowns.py`, and `TakedownTest.ALongPendingChangeThatTheStoreLosesShowsUntilItIsRepeated`.

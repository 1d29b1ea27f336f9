# B2012: after a repair, readers followed segments that were never committed

**Found by** two models, one testing the item log and one the operator's tools.

**How it showed.** A backup held segments from after its last entry, and the restored cluster used their positions again. After it had lost one segment, replicas served the lost cluster's items in place of 20 confirmed ones.

**Cause.** Below a hole, a reader took whichever name sorted last.

**Fix.** The repair takes the lost names from the entries, from damaged objects, and from the next segment's content. Entries go after six hours, so the trimmer now deletes uncommitted segments then too.
If the entries are gone and two chains could still fit, the repair names both and gives up nothing.
The simulation then found that the trimmer deleted the entries of a log that was still broken. It now keeps them until the repair.
If the store has lost the entries too, a lone uncommitted segment can pass for its lost twin, and nothing can tell. So wherever the repair has only a stored segment to go by, it names that position as one to repeat too.
A restored log no longer uses the positions of stored segments again ([B2014](B2014-damaged-entry-hid-the-log.md)), so backups bring no twins.

**Tests.** `TheEntriesTellWhichChainWasCommitted`, `WithoutEntriesItDoesNotChooseBetweenTwoChains`, `ASegmentThatMayPassForItsLostTwinIsNamed` and `item_loss_simulation_test.cc`.

**Cost.** A repair lists the entries, and reads two for every 16 lost segments. It may name one sound position for each hole whose entries are gone.

# B2012: after a repair, readers followed segments that were never committed, fixed in part (open)

**Found by** two models, one testing the item log and one the operator's tools.

**How it showed.** A backup held segments from after its last entry, and the restored cluster used their positions again. After it had lost one segment, replicas served the lost cluster's items in place of 20 confirmed ones.

**Cause.** Below a hole, a reader took whichever name sorted last.

**Fix.** The repair takes the lost names from the entries, from damaged objects, and from the next segment's content. Entries go after six hours, so the trimmer now deletes uncommitted segments then too.
If the entries are gone and two chains could still fit, the repair names both and gives up nothing.
The simulation then found that the trimmer deleted the entries of a log that was still broken. It now keeps them until the repair.
Only if the store has lost the entries too can a lone uncommitted segment pass for its lost twin. The printed range then begins too late.

**Tests.** `TheEntriesTellWhichChainWasCommitted`, `WithoutEntriesItDoesNotChooseBetweenTwoChains` and `item_loss_simulation_test.cc`.

**Cost.** A repair lists the entries, and reads two for every 16 lost segments.

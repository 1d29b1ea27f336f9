# B2061: changes of attributes were never trimmed, and those of departed items stayed in memory (open)

**Found by** a model auditing the history.

**How it showed.** By reading. A replica's memory, and the time of each load, grew with every id that was ever changed.

**Cause.** A change holds for an id that is added later, even after an export that lacks the id. So replicas kept all such values in a table.

**Fix.** They now lie in a nameless file of the data directory, with at most 7 MB in memory. If that cannot be written they stay in memory, and are counted.

**Tests.** `TheValuesOfDepartedIdsLeaveMemoryAndStillHold` and `parked_changes_test.cc`.

**Cost.** An addition takes one read of that file for every 200,000 values in it.

**The store** kept every change that no later one in its pack had replaced. So a feed that rewrites millions of values grew without a bound. `ChangeCompactor` now rewrites the stream whenever it has doubled, as ordinary packs
without the values that later objects replace. No format changes. It goes only by what is six hours old, since a backup can hold packs from after its last entry.
It holds 3M ids at most, and reads the stream again for more. A running replica swaps the segments on its disk for such packs, which it did only at a load.

`ChangeCompactor.TheStoreStopsGrowingAndKeepsEveryLastValue` and `ReplacedValuesLeaveTheDiskWithoutALoad` show that. `CompactionLosesNoLastValueEvenInARestoredCopy` adds it to the simulation of losses, repairs and restores.
The first two fail without the fix. The simulation still passed with the six hours left out, so `ACopyThatTookItsLastEntryHoursBeforeItsPacksLosesNothing` tests those, and does fail then. No test runs it in the real programs.
Its cost: if a repair gives up an item's last value, the one before may be gone too, and the export's then holds until the change is repeated.

| Option, not built | Why not |
|---|---|
| A checkpoint in several objects, joined by marks of its own | A repair would take an unfinished one for a second cluster's chain. |
| Dropping what all kept exports reflect | A later export may lack the id, and an addition with old attributes would then undo a confirmed change. |

**What is left.** The last value of each id and attribute that was ever changed stays, at about 16 bytes, and each load reads those. None can be dropped while a change holds for an id that is added later.
`tests/known_bugs/test_open_changes.py` shows it.

An attempt to bound it had replicas pass over the changes that their export reflects, as they would if the store dropped those. An addition then undid a confirmed change:
`AnExportsPositionHidesWhatCameBeforeButNoAdditionUndoesAChange` and two more tests failed. So the bound needs a weaker promise, and the attempt stays out.

**Two more things grow**, and are not bounded either.

| What | How it grows | Why it stays |
|---|---|---|
| The records of trimmed additions (`RecordTrimmedIds`) | One object for each trim of a run, with about 8 bytes for each id. A check for `fresh-gap` may read them all, one at a time. `TheRecordsOfTrimmedIdsGrowWithoutABound` is expected to fail. | They tell whether an export of any age drops an addition. Without them such an export is held for every item that it lacks. |
| The leader's sets of ids in `LostValues` | By reading, 10 to 20 bytes for each id and attribute whose value the staged generation would lose. The next staging or cutover frees them. So they are bounded only by the last values above, and the run's additions. | With a cap, the hold could not tell when all of them have been mended. |

# B2061: changes of attributes were never trimmed, and those of departed items stayed in memory (open)

**Found by** a model auditing the history.

**How it showed.** By reading. A replica's memory, and the time of each load, grew with every id that was ever changed.

**Cause.** A change holds for an id that is added later, even after an export that lacks the id. So replicas kept all such values in a table.

**Fix.** They now lie in a nameless file of the data directory, with at most 7 MB in memory. If that cannot be written they stay in memory, and are counted.

**Tests.** `TheValuesOfDepartedIdsLeaveMemoryAndStillHold` and `parked_changes_test.cc`.

**Cost.** An addition takes one read of that file for every 200,000 values in it.

**What is left.** The store keeps every change that no later one in its pack has replaced, and each load reads them all. The last value of an id cannot be dropped while the promise above stands.
Replaced values could be, by a checkpoint of the stream, which would be a new format. `tests/known_bugs/test_open_changes.py` shows it.

# B21: rows with unreadable ids above a later header were dropped as a title

**Found by** a model testing the publisher.

**How it showed**. Two lists were joined. The first had rounded ids or links, and only the second a header. The command read 2 of 12 ids, and exited
0.

**Cause**. Anything above the header counted as a title, unless it held a valid id.

**Fix**. A title has at most eight lines, no cell that could stand for an item, and at most one line that mentions a long number. The command says how
many lines it passed over.

**Test**. `ParseIdList.RowsAboveAHeaderAreNoTitle` failed before.

**Cost**. A title that is one word with a digit, such as `Q3-list`, must be deleted.

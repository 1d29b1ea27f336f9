# B19: one stray quote dropped the rows after it from a takedown

**Found by** three models, testing the publisher, the control plane and faults that users of other systems report.

**How it showed**. A title began with `"` and never closed it, and a later title had another. The command read 5 of 20 ids, and exited 0.

**Cause**. A quoted cell may span lines, and Arrow's parser accepts text after the closing quote. The rows in between became one cell of a row of the
right width.

**Fix**. A row of several lines is refused if one of its lines, split as if quotes meant nothing, has the header's width and another id in the ids'
column. It is also refused if a quote closes inside a cell. The header is checked too. On one line a quote can hide no row, so `"Best" of all` still
passes.

**Test**. `ParseIdList.AStrayQuoteSwallowsNoRow` failed before. `ReadsListsAsSpreadsheetsSaveThem` expected the line `44,55,more` inside a cell to
pass. That case has moved to the refusals, and a line that is no row has taken its place.

**Cost**. A note whose line reads as a row must be put on one line.

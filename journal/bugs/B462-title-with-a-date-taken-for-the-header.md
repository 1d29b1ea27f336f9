# B462: a title with a date beside it is taken for the header

**Found by** a model testing the fixes to takedown files.

**How it showed**. Under `Video IDs,2027-01-07,` the rows `1,5001,spam` and `2,5002,spam` took down 1 and 2, and left 5001 and 5002 up, with exit 0.
Any other second cell does the same, such as `March`.

**Cause**. Since B442, `ParseIdList` checks a name for rivals if it stands alone in its row, but not otherwise.

**Fix.** A row with a blank or a date among its names is checked for rivals too, if the ids under it begin with 1. A title row that fills every column with
words cannot be told from a header.

**Test.** `ParseIdList.ATitleIsNotTakenForTheNameOfTheRowNumbers`, whose new cases failed before.

**Cost.** None.

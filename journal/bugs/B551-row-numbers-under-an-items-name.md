# B551: row numbers are taken down if their column is named for items (open)

**Found by** a model testing the operator's tools.

**How it showed**. Under `Item ID,Video`, the first column counted 1, 2, 3. Those were taken down in place of the videos, with exit 0. So are the 14 and 15 under
`Video ID,2027-01-07`, which [B541](B541-more-titles-taken-for-the-header.md) left.

**Cause**. The check for other columns that could be the ids is skipped if the header says that its ids are of items.

**Fix**. None yet. The check could run whenever the column counts up by one.

**Test**. `ParseIdList.RowNumbersUnderAnItemsNameAreStillTakenDown`, an expected failure.

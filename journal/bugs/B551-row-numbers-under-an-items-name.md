# B551: row numbers were taken down if their column was named for items

**Found by** a model testing the operator's tools.

**How it showed**. Under `Item ID,Video`, the first column counted 1, 2, 3. Those were taken down in place of the videos, with exit 0. So were the 14 and 15 under
`Video ID,2027-01-07`, which [B541](B541-more-titles-taken-for-the-header.md) left.

**Cause**. The check for other columns that could be the ids was skipped if the header said that its ids were of items.

**Fix**. Whatever the column's name, ids could be row numbers if they fill half of their range, in any order, and a sheet can have that many rows. The list is then refused if
another column holds a larger number, or a link or code without the row's id. Unless the ids begin at 0 or 1, that column must also be named for items, or have no name.

**Test**. `ParseIdList.AColumnNamedForItemsMayNumberTheRows` failed before. `ButIdsMayFollowOneAnother` guards the other side. Of 187 spreadsheet variants of three lists,
none was misread. Two more are refused than before, both with the ids 1, 2, 3 beside numbers or codes.

**Cost**. True ids such as 1, 2, 3 beside a column of numbers need `--id-column`.

**What failed**. Running the old check whenever the column counts up would refuse a batch of consecutive videos beside their views or links. Scattered numbers
under such a name, or a single one above 1, are taken at the header's word: `item_id,video_id` over `12,7301` is just what a catalog with ids of its own looks like.

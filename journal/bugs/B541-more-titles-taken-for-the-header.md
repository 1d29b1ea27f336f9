# B541: a title was still taken for the header

**Found by** a model testing the operator's tools, as holes in [B462](B462-title-with-a-date-taken-for-the-header.md)'s fix.

**How it showed**. Under `Video IDs,2027-01-07 10:30` or `Video IDs,7 January 2027`, the row numbers were taken down in place of the videos, with exit 0. So they were
under `Video IDs,2027-01-07,` if the rows were sorted, or began with 0 or 14.

**Cause**. The check for other columns that could be the ids needed a cell that was exactly a date or blank, and a 1 in the first row.

**Fix**. It runs if two of three signs show: the name is a plural, another cell is blank or holds a date or a year, and the column has a 0 or a 1 anywhere.

**Test**. `ParseIdList.ATitleIsNotTakenForTheNameOfTheRowNumbers`, whose new cases failed before.

**Cost**. A true header with two such signs, and numbers in another column, needs `--id-column`. `Video ID,2027-01-07` over `14,501` is still read as a header, since
it is just what a table of views by day looks like.

# B20: a sheet's ID column of row numbers was taken down in place of its videos

**Found by** a model testing the publisher.

**How it showed**. In `ID,Video,Reason` the videos were links, or numbers such as `"1,000"`. The row numbers were taken down, with exit 0.

**Cause**. Another column counted as a rival of `id` only if a cell parsed as an id.

**Fix**. A column is also a rival if it is named for videos, or a cell holds a link, a code, or a number in any form but a date, a time or a year. A
column `id` that counts 1, 2, 3 beside others is not trusted either. The error asks for `--id-column`. On the command line, `1,234,567` was three ids,
and is now refused as it could be one.

**Test**. `ParseIdList.AColumnCalledIdMayNumberTheRows` and `test_a_takedown_list_is_read_whole_or_refused` failed before;
`ParseIdArgument.CommasPartIdsUnlessTheyCouldGroupDigits`. Of 143 spreadsheet variants of three lists, none was misread.

**Cost**. More sheets need `--id-column`, and `101,102` must be written `101 102`.

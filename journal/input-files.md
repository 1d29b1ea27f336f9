# Files that were misread in silence

With `item_id` stored as a decimal, a category or a float, `index build` passed over it and took the only other integer
column, a rank, as the ids. The cause was the order of two steps: it kept the columns that it could read, and then chose among
them. Now it chooses first, among all columns, and then reads or refuses. A new Arrow type can thus cause a refusal, never a
wrong column.

Without a usual name, a column is taken only if it has no rival of any type that could be an id. We kept `item_id` ahead of
`id`, as released, and ranked `video_id` level with `id`, so that a table with both is refused and does not change meaning.

## Directories

Skipping every name that starts with `_` or `.` is what pyarrow does, and it hid the rows of running tasks. Options:

| Option | Outcome |
|---|---|
| Always require `_SUCCESS` | Rejected: pandas, Dask and DuckDB write none. |
| Warn | Rejected: pipelines do not read warnings, and the result is a catalog with holes. |
| Require `_SUCCESS` only beside Spark's own names, and refuse Parquet under any hidden name | Chosen. A whole Spark export without the marker needs one `touch`. |

Gaps in the parts' numbers prove nothing, since empty tasks write no part. A part that was lost with its `.crc`, from a
directory with no `_metadata`, still cannot be seen: the row count that the build prints is the only check.

A footer counts rows three times. We skipped a part whose file-level count was 0 though its row groups held rows, and
believed a row group that counted fewer than its columns. The counts must now agree. Two parts of equal layout joined with
`cat` read as the first alone, so the bytes that a footer does not account for are searched for the seam.

## Takedown lists

Trusting a column called `id` was wrong: in `id,movie_id,reason` it numbers the tickets. So was taking the first column under a
header with one name, since pandas and R put row numbers there. Only `item_id` now settles the choice, in Parquet too.

A wrong id takes down another video and leaves the right one up, so values can refuse a column but never choose one:
`url,reports` has one numeric column, and it is not the ids. The first rule for a one-column header was "a first line with no ASCII digit". Saving
the samples in 110 other ways showed that it dropped an id typed in full-width digits. A header is now letters only.

Arrow's CSV parser is fed a row at a time, because title rows and the table differ in width. A million lines take 0.5 s.

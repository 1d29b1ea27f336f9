# Files that were misread in silence

The rules below for a takedown list's header and for the types of CSV have given way to [declared-inputs.md](declared-inputs.md).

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

### One rule in place of the guesses

By 0.5.0 the reader had some twenty patterns for telling a title or a note from a row. Each was added for one file, and four bugs were open
(B681, B734, B735, B804). They could not be closed, since `502 urgent` and `12 videos` are the same text. So the question changed from
"does this look like a row?" to "can this name an item at all?". One test, for a number or a link, now judges all text that is passed over:
titles, cells over several lines, and the other columns unless the ids' column is stated.

| Option | Outcome |
|---|---|
| More patterns | Rejected: each earlier one had moved the hole. |
| No titles, no cells over several lines, only `item_id` | Rejected: `video_id,reason` is the commonest sheet, and is not ambiguous. |
| Pass over only text without any digit | Rejected: it refuses `Sheet1` and every column of dates. |
| Pass over text without a free-standing number | Too weak: `tt5077` under `ID,Movie` would take down the tickets' numbers. |
| **The same, and three digits in a word count as a number** | Chosen. `Takedowns 2027` and `video_id,views` are now refused, with the line and the remedy. |

Arrow's table reader does not serve: it counts rows and not lines, wants one width from the first row on, and accepts text after a closing quote.
Its row parser does, and that laxity no longer matters, because a swallowed row always brings its number into the cell.

Of three samples saved in 131 other ways, 113 read alike, 13 were refused with the cause, 5 had no ids, and none was misread.
What no reader can see is a column that is called `item_id` and holds something else.

## Attributes in other formats

We saved two tables of attributes, one with lists, as 60 files with pandas, Polars, PyArrow, DuckDB and NumPy, and compared the indexes' digests.
Before, 9 were read. Now 44 are, and none differently. The other 16 are refused with the remedy: JSON Lines, pickles, `.npy`, Arrow streams, columns between spaces, and CSV with lists in Python's or DuckDB's own notation.

| Form | How it is read | What went wrong first |
|---|---|---|
| Feather | One more kind of part behind `Table`, so vectors and histories gain it too | Polars saves categories as a dictionary of string views, which Arrow 24 cannot cast. |
| A range index of pandas | From the metadata, as a column, if it has a name and counts the part's rows | |
| fastparquet's lists | Arrow's JSON parser, with each possible type in turn | |

A named range index is now a column like a stored one. So it is an attribute, and a rival of an id column that is not named for the items.

CSV has no types. These were weighed, and only the last was built:

| Option | Verdict |
|---|---|
| Go on refusing it | A spreadsheet of new age ratings is the plainest input to `items set`. |
| Arrow's inference | It takes `NA`, which is Namibia, for a null if it takes empty cells so, `007` for 7, and `['DE']` for a string that passes `none_of: ["DE"]`. |
| A flag with each column's type | Nobody would need it in `items add` or `items set`, where the cluster knows them. A pipeline that can state types can write Parquet. |
| **The cluster's type, or else the one that all cells have, and a refusal for any doubt** | Chosen. A column is text only if no cell looks like a number or a list. |

Of 77 variants of one CSV file, 26 read alike, 24 were refused with their cause, and 17 had a value changed on purpose. Of the other ten, seven changed a string's bytes or the columns.
One added `.0` to an integer of 19 digits, which then lost some in silence, and is now refused. A date with its month's name is still text, and a spreadsheet's serial date an integer. The build prints each type.
No reader can tell that a CSV file was cut off in its last cell or at the end of a line.

A million rows of three attributes took 1.0 s as Parquet, 0.5 s as Feather, and 4.5 s as CSV, or 5.8 s with quoted strings. Each is one run on two busy cores. None of 300 Feather and fastparquet files with a changed byte crashed the build, but 132 were accepted: they have no checksums.

The other inputs of 0.6.0 were saved in other ways too:

| Input | Alike | Refused with the cause | Different, since a value was changed |
|---|---|---|---|
| `items set`, as CSV | 36 | 20 | 4 |
| Sealed items for `items add`, by eight writers | 6 | 2: fastparquet's vectors, and CSV, whose error asks for a file of tags | |
| The two seals | 26 | 14 | |
| `--holdout` with filters, as JSON Lines | 23 | 8 | |
| A request with a filter | 9 | 8 | 4 |

Of twelve writers' files for `--holdout`, ten were accepted, and CSV and a JSON array were refused. `items set` refuses an extra column on purpose, since it may be a misspelt one. Routes have no file.

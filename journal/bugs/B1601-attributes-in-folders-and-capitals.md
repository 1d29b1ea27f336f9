# B1601: attributes in partition folders, or under names in capitals, were misread

**Found by** a model that saved one table in 32 ways with PyArrow, pandas, Polars, DuckDB and fastparquet, for `index build`, `items add` and `items set`, and then read the code for folders. It was never released.

| Input | Before | Now |
|---|---|---|
| `language=NULL`, as DuckDB 1.1 names the folder of nulls | The string `NULL`, which passes `none_of` | No value |
| `adult=true` | A string, though a column of booleans is an int64 | An int64 |
| A folder of digits for the cluster's string, or of dates for its float | Refused, with the advice to cast it | The cluster's type |
| `AGE_RATING` for the cluster's `age_rating` | `items add` added the videos without a rating, and printed a note | That attribute |

**Test.** `AttributeFile.*`, which all failed before.

**Left for later.** CSV, Feather, fastparquet's JSON lists and ids that pandas keeps only as a range were refused with their cause. They are [read now](../input-files.md#attributes-in-other-formats).
pandas saves integers with gaps as floats, which made five long creator ids one. At first `index build` read such a column as integers if it was named as ids are, and missed `creator`.
Now the name does not count. The column is read as its declared type, and without one it is refused with both declarations (`test_integers_with_gaps_are_integers_under_any_name_once_declared`). See [declared-inputs.md](../declared-inputs.md#attributes).

122 variants of the seals, the holdout, filtered requests and `explain`'s request showed no misreading. Neither did those requests as four libraries save them.

# B2431: a JSON list that came as plain text was stored as one member of a list

**Found by** a model testing the clients and input files.

**How it showed.** pandas read a JSON column as text. `["US", "DE"]` was confirmed, and the video was served under `none_of: ["US"]`.

**Cause.** One string may stand for a list of one, and only CSV knew such text (B2045).

**Fix.** For a list attribute, the service and the readers of Parquet and Feather refuse it. A model testing the fix added the forms of Postgres, Spark and tuples, and a column that is all JSON lists at `index build`.

**Test.** `test_the_text_of_a_list_is_never_one_of_its_members`, which failed before.

**Cost.** None.

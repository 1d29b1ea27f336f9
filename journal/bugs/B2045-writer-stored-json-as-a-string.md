# B2045: the writer stored a JSON list as one string

**Found by** a model testing the clients.

**How it showed.** A video blocked in `["US", "DE"]` was served in both.

**Cause.** `to_pydict` dropped the column's type.

**Fix.** A column of Arrow's JSON type is parsed, as it is in a file.

**Test.** `tests/test_awkward_values.py`.

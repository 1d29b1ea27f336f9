# B2707: a pandas `Period` was read as a count of days

**Found by** a model trying faults that users of other systems have reported.

**How it showed.** Videos that were due in 30 days passed `max` of today in Unix seconds.

**Cause.** Arrow gives an extension type that it does not know as its storage, with the name only in the field's metadata. We also unwrapped those that it knows.

**Fix.** Attributes, ids and requests refuse any extension type, at any depth, but for booleans, JSON, tensors and BigQuery's `DATETIME`. Converting periods would have mended one type and left the next. Vectors may still have any, since a list of floats has no other meaning, and Ray saves them under its own.

**Test.** `test_an_unknown_extension_type_is_not_read_as_what_it_is_stored_as`.

**Cost.** Such a column must be converted or dropped.

# B2009: `items set` changed only a retired generation's spelling of an attribute

**Found by** a model testing the exports.

**How it showed.** A rollback target had `AgeRating`, and the serving generation `age_rating`. A file that said `AgeRating` was confirmed, and changed no answer.

**Cause.** All kept schemas were merged, and the exact name won.

**Fix.** A column is matched in each generation, and logged under every spelling found; see [B2008](B2008-another-generation-typed-a-write.md).
A retired spelling can name another attribute of the serving generation. Such a spelling is left out, with a warning.
A model testing this fix showed the other order: a spelling that is published after the change. So replicas match spellings too, as they read the log. Those of 0.6.0 do not, and still need each one logged.

**Tests.** `tests/test_attribute_types.py` and `write_schema_test.cc`.

**Cost.** The log holds a column once for each spelling.

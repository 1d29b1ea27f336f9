# B2009: `items set` changed only a retired generation's spelling of an attribute

**Found by** a model testing the exports.

**How it showed.** A rollback target had `AgeRating`, and the serving generation `age_rating`. A file that said `AgeRating` was confirmed, and changed no answer.

**Cause.** All kept schemas were merged, and the exact name won.

**Fix.** A column is matched in each generation, and logged under every spelling found; see [B2008](B2008-another-generation-typed-a-write.md).
A retired spelling can name another attribute of the serving generation. Such a spelling is left out, with a warning.

**Tests.** `test_a_change_reaches_every_generations_spelling` and `write_schema_test.cc`.

**Cost.** The log holds a column once for each spelling.

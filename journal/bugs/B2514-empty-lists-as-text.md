# B2514: `index build` took sets, and lists of at most one member, as text for strings

**Found by** a model testing the fixes to the clients and input files.

**How it showed.** With a Parquet column of `set()` and `{'DE', 'FR'}`, of `{}` and `{DE}`, or of `[]` and `[DE]`, blocked videos passed `none_of`.

**Cause.** In the fix of B2503, `set()` voted against lists, and some cell needed a comma or a quote.

**Fix.** `set()` is an empty list, and beside an empty list a bare word in brackets is a list too. A column of only such words is ambiguous, since codes are written `{A-1}`, and it stays strings.

**Test.** New cases of `test_a_bad_table_is_refused`, which failed before.

**Cost.** None.

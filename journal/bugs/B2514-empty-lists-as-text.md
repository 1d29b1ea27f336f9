# B2514: `index build` took sets, and lists of at most one member, as text for strings, fixed in part (open)

**Found by** a model testing the fixes to the clients and input files.

**How it showed.** With a Parquet column of `set()` and `{'DE', 'FR'}`, of `{}` and `{DE}`, or of `[]` and `[DE]`, blocked videos passed `none_of`.

**Cause.** In the fix of B2503, `set()` voted against lists, and some cell needed a comma or a quote.

**Fix.** `set()` is an empty list, and beside an empty list a bare word in brackets is a list too.

**What remains.** A column of only such words stays strings, so `none_of: ["DE"]` passes `{DE}`. It is ambiguous, since codes are written `{A-1}`, and a refusal would leave no way to store those.

**Test.** New cases of `test_a_bad_table_is_refused`, which failed before. `test_lists_as_text_are_refused_though_each_has_one_bare_member` shows the rest.

**Cost.** None.

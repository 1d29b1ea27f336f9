# B2514: `index build` took sets, and lists of at most one member, as text for strings

**Found by** a model testing the fixes to the clients and input files.

**How it showed.** With a Parquet column of `set()` and `{'DE', 'FR'}`, of `{}` and `{DE}`, or of `[]` and `[DE]`, blocked videos passed `none_of`.

**Cause.** In the fix of B2503, `set()` voted against lists, and some cell needed a comma or a quote.

**First fix.** `set()` was an empty list, and beside an empty list a bare word in brackets was a list too. A column of only such words stayed strings, since codes are written `{A-1}`, and a refusal would have left no way to store those.

**Fix.** Every string in brackets is refused, unless its attribute is declared as `text`. See [declared-inputs.md](../declared-inputs.md#attributes).

**Test.** `test_a_bad_table_is_refused` and `test_a_string_in_brackets_is_one_once_declared_as_text`.

**Cost.** Titles such as `[Live]` need that declaration once.

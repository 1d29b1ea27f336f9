# B2503: the text of a list still passed for one string

**Found by** a model testing the clients and input files.

**How it showed.** `{DE}` was confirmed as a member of a list. `index build` took a Parquet column of `['DE', 'FR']`, of `{DE,FR}`, or of JSON with empty cells for strings. Blocked videos then passed `none_of`.

**Cause.** The fix of B2431 needed a comma or a quote, and in a build every cell had to be JSON.

**Fix.** For a list attribute, a lone string in brackets is refused. A member of a true list, such as `[Music]`, passes: the writer marks it with `fixed_type`.
A column of strings is refused if most of its values are in brackets and one is plainly a list. Objects, points and a few such titles pass.

**Test.** New cases of `test_the_text_of_a_list_is_never_one_of_its_members` and `test_a_bad_table_is_refused`, which failed before.

**Cost.** Other callers' members were refused, so [B2515](B2515-sound-text-in-brackets-was-refused.md) moved the mark to the lone string.

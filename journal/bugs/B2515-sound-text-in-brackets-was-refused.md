# B2515: sound tags, titles and versions were refused (open)

**Found by** a model testing the fixes to the clients and input files.

**How it showed.** The writer of 0.6.0 could not send the list `["[Music]"]`. `items set` refused two titles like `[MV] Song [4K]`, and `2.0` beside `2.1.3` in a CSV.

**Cause.** The fix of B2503 asked for a mark on true members, which an old writer cannot set, and looked only at a text's ends. That of B2508 judged each cell alone.

**Fix.** The writer now sets `fixed_type` on the string that was in no list, and only that is refused. Text whose first bracket closes early is no list. A short float is refused only in a column of numbers. A file whose only version is `2.0` is ambiguous, and still needs Parquet.

**What remains.** The writer of 0.6.0 sends the text `[DE]` and a list of that one member as the same bytes. Both pass as a member, as they did in that release. Refusing both would stop sound uploads during an upgrade.

**Test.** `test_an_old_writer_may_send_such_a_member_too`, `OnlyAColumnOfNumbersWasSavedAsFloats` and a new case of `test_other_text_may_have_brackets`, which failed before. `test_an_old_writers_text_of_a_list_of_one_is_refused` shows the rest.

**Cost.** What remains.

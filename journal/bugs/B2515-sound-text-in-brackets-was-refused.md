# B2515: sound tags, titles and versions were refused

**Found by** a model testing the fixes to the clients and input files.

**How it showed.** The writer of 0.6.0 could not send the list `["[Music]"]`. `items set` refused two titles like `[MV] Song [4K]`, and `2.0` beside `2.1.3` in a CSV.

**Cause.** The fix of B2503 asked for a mark on true members, which an old writer cannot set, and looked only at a text's ends. That of B2508 judged each cell alone.

**Fix.** The writer now sets `fixed_type` on the string that was in no list, and only that is refused. Text whose first bracket closes early is no list. A short float is refused only in a column of numbers. A file whose only version is `2.0` is ambiguous, and still needs Parquet.

**What remained.** The writer of 0.6.0 sends the text `[DE]` and a list of that one member as the same bytes. Both passed as a member, as they did in that release.

**Second fix.** The mark is on the true list again, as `AttributeValue.list`, and a list refuses an unmarked single string in brackets. What the first attempt lacked was a way out for old writers: `genpin schema declare NAME=texts`.
Telling 0.7.0's writer from 0.6.0's by the request's `attempt` would have spared the former, but is one more guess, and says nothing of other clients.

**Test.** `test_an_old_writers_text_of_a_list_of_one_is_refused`, which was expected to fail, and `test_an_old_writer_may_send_such_a_member_once_the_list_is_declared_as_texts`.

**Cost.** A writer from before 0.8 that sends a list whose only member is in brackets is refused, until it is upgraded or the attribute is declared. The refusal says so.

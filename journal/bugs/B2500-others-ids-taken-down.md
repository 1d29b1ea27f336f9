# B2500: a takedown list headed `sound_id` or `uid` was taken for videos

**Found by** a model reading the code.

**How it showed.** The numbers under `creator_uid`, `sound_id`, `uid` or `Creators to ban` were read as item ids.

**Cause.** The fix of B2049 refused only a list of nouns, and only at a name's end.

**First fix.** A name that ended as ids, keys or numbers do needed `--id-column`, unless it called them items, videos or the like. We did not refuse every unknown name, since jobs that take videos down would stop. So `Advertisers`, `uid_list` and `UIDList` still passed, and B2513 and B2634 followed.

**Fix.** Only `item_id` is taken without the flag, and a refusal prints the command that reads the list. See [declared-inputs.md](../declared-inputs.md#takedown-lists).

**Test.** `TakesAnotherHeaderOnlyIfItIsNamedAndSaysSo`, and `test_a_list_under_another_header_is_refused_with_the_command_that_takes_it`.

**Cost.** A job whose list has another header, even `video_id`, must add the flag.

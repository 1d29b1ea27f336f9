# B2500: a takedown list headed `sound_id` or `uid` was taken for videos, fixed in part (open)

**Found by** a model reading the code.

**How it showed.** The numbers under `creator_uid`, `sound_id`, `uid` or `Creators to ban` were read as item ids.

**Cause.** The fix of B2049 refused only a list of nouns, and only at a name's end.

**Fix.** A name that ends as ids, keys or numbers do needs `--id-column`, unless it calls them items, videos, clips or the like. A purpose such as "to ban" is set aside first.

**What remains.** We did not refuse every unknown name, since 0.6.0 documents any header above one column, and jobs that take videos down would stop. So a noun or phrase that we do not know passes, whether it is `Löschungen` or `Advertisers`, and the command prints it. So do `uid_list` and `UIDList`.

**Test.** `ParseIdList.TakesNoIdsOfSomethingElse`, which failed before. `test_a_list_under_an_unknown_noun_takes_no_video_down` shows the rest.

**Cost.** A list of videos under a name such as `uid` needs the flag. Since B2513 and B2634, so does one under `BannedIDList` or `Videos users reported`.

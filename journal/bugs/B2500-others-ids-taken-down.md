# B2500: a takedown list headed `sound_id` or `uid` was taken for videos

**Found by** a model reading the code.

**How it showed.** The numbers under `creator_uid`, `sound_id`, `uid` or `Creators to ban` were read as item ids.

**Cause.** The fix of B2049 refused only a list of nouns, and only at a name's end.

**Fix.** A name that ends as ids, keys or numbers do needs `--id-column`, unless it calls them items, videos, clips or the like. A purpose such as "to ban" is set aside first.
We did not refuse every unknown name, since 0.6.0 documents any header above one column. So a bare noun that we do not know, such as `Löschungen`, still passes, and the command prints it.

**Test.** `ParseIdList.TakesNoIdsOfSomethingElse`, which failed before.

**Cost.** A list of videos under a name such as `uid` needs the flag.

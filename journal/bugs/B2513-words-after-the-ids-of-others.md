# B2513: a takedown list headed `creator_id_x` or `creatorIdsToBan` was taken for videos

**Found by** a model testing the fixes to the clients and input files.

**How it showed.** Unrelated videos were taken down, also under `user_id_str` and `Creator IDs banned`.

**Cause.** The fix of B2500 looked only at a name's end, and missed a purpose in camel case.

**Fix.** Camel case is split into words, and a name is also judged without what follows its word for ids. A plural is also judged without a participle after it, as in `Creators banned`. Other phrases remain open under [B2500](B2500-others-ids-taken-down.md).

**Test.** New cases of `ParseIdList.TakesNoIdsOfSomethingElse`, which failed before.

**Cost.** Videos under such a name need `--id-column`.

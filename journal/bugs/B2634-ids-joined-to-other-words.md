# B2634: a takedown list headed `userid_str` or `CreatorIDList` was taken for videos

**Found by** a model testing the fixes to the clients and input files.

**How it showed.** Unrelated videos were taken down.

**Cause.** The fix of B2513 needed a separator before the word for ids, and did not split `IDList`.

**Fix.** That word may also be joined to a noun that we know, and a capitalised word after `ID` is split off. Other names remain open under [B2500](B2500-others-ids-taken-down.md).

**Test.** New cases of `ParseIdList.TakesNoIdsOfSomethingElse`, which failed before.

**Cost.** Videos under such a name need `--id-column`.

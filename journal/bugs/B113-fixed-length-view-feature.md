# B113: a tower of fixed history length could not take a feature for each view

**Found by** three models, testing publishing, unusual towers and the record of requests.

**How it showed.** `publish` refused it: "the tower needs the feature watched with 16 values, not 31". With a sample of full histories it
went live, and refused every shorter or longer one.

**Cause.** Only an axis of free size was taken for the history's.

**Fix.** `publish` lists an input whose second axis has the history's fixed size, if the sample gives it a row for each view. It is then
padded and cut with the ids. A caller that has fitted it already is served as before, and so are stored generations, which list no such
input.

**Test.** `TowerFiles.AFeatureForEachViewIsPaddedAndCutToAFixedLength` and `tests/test_tower_features.py`, which failed before.

**Cost.** A gateway of 0.4.0 cannot reproduce such a generation's known answers, so it does not load it.

# B316: a tower that was exported again was taken for a new one

**Found by** a model testing the fixes to `publish`.

**How it showed**. With 50 more rows, or other last bits, the serving tower went live with the next run's vectors. A refresh of
the catalog was refused.

**Cause**. Any other digest of a tensor counted as training.

**Fix**. The serving tower is also the same if 99.5% of the sample's users get its vector within 1e-5.

**Test**. `test_an_export_of_two_runs_is_refused[late tower, exported again]`.

**Cost**. None.

**What failed**. A grown table still counts as new if over 0.5% of the sample watched its new rows, or if the earlier run is not
the serving one.

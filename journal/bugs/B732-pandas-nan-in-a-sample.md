# B732: a sample that pandas wrote was refused for a NaN in an unused feature

**Found by** a model testing the fixes of towers and clients.

**How it showed**. `publish` said "null cannot occur inside of repeated fields" of a Parquet file with one NaN.

**Cause**. pandas writes a NaN in a list as a null, and the fix of B534 kept only a true NaN.

**Fix**. A null in a list of floats is read as NaN. That is still refused as an id, as a weight, and in a feature that the tower reads.

**Test**. `KeepsAFeatureOfParquetThatIsNotFinite`, which now has a null and fails without the fix.

**Cost**. None. A feature with no number in any row has no float type in such a file, and is still refused.

**What failed**. Nothing.

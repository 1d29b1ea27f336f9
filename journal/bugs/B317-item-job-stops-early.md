# B317: with rows by popularity, an item job that died at 40% went live

**Found by** a model testing the fixes to `publish`.

**How it showed**. The old 60% had only a tenth of the newest views.

**Cause**. Over half of the rows unchanged was taken for sparse training.

**Fix**. A stretch with 16 watched items is refused if it leaves a tenth of the catalog, and 95% of that has moved.

**Test**. `test_an_export_of_two_runs_is_refused[stopped early]`.

**Cost**. None.

# B802: `index build` stamped any run on vectors whose export named another

**Found by** a model trying the product as a new user would.

**How it showed**. The last run's vectors were built under the next run's name, though `training_run.txt` lay beside them. The mixed pair went live.

**Cause**. The program never read that file.

**Fix**. Another name there refuses unsealed vectors. Sealed ones get a note, since runs with a frozen item tower rightly share rows, and `publish` goes by their checkpoint.

**Test**. `test_vectors_keep_the_run_that_their_export_names`, which failed before.

**Cost**. Whoever renames an unsealed run must change that file too.

# B260: with `--batch-users`, a tower may mix users whom the sample lacks (open)

**Found by** a model reading the project's records.

**How it showed**. A graph that reads across the batch only for some value passes, if no sample request has that value.

**Cause**. Only runs of the tower check that it keeps users apart.

**Fix**. None for the rest. Since B201 every sample user is checked, where 256 were. Without the flag each request has a run of
its own.

**Test**. `test_batches_are_refused_if_they_mix_users_whom_the_sample_lacks`, an expected failure.

**Cost**. None.

**What failed**. A proof from the graph was not tried. It needs a rule for each operator's axes, through the reshapes that
exporters write.

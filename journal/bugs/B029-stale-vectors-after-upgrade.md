# B29: after an upgrade, the previous run's vectors passed with a new tower

**Found by** a model testing the operator's tools.

**How it showed**. An earlier release had published the serving run. Its vectors came back as float16 with the next tower, and
went live.

**Cause**. Records from before 0.4.0 hold only hashes of vectors, and 0.1.0 wrote none.

**Fix**. The serving generation's rows are read from the store and compared. So are those of any other run with such a record,
while the store has its index.

**Test**. `test_the_vectors_of_a_run_that_an_earlier_release_published_are_known`, which failed before.

**Cost**. The first few publishes after an upgrade from before 0.4.0 read each old index that is still stored.

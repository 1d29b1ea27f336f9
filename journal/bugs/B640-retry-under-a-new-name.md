# B640: a retry under a new name could fill its catalog up from an earlier run

**Found by** a model testing the clients and connectors.

**How it showed**. A run was published with the 60% of its items that were ready, held and aborted. The retry had a new name and the other 40% from the run before, and went live.

**Cause**. A pair that has both halves of an earlier run skipped the check for two runs, but only their common items were compared. [B522](B522-recorded-name-adds-old-vectors.md) mended that only under one name.

**Fix**. The items that it adds to those runs are checked as under one name. The nearest run with another tower is read too, so that the first try does not hide it.

**Test**. `test_a_name_that_has_passed_may_not_fill_its_catalog_up_from_an_earlier_run`, whose case with a new name failed before.

**Cost**. That of B522, and at most one more index is read.

**What failed**. Nothing.

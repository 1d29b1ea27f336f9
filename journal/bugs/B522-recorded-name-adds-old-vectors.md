# B522: a run's second catalog could be filled up with an earlier run's vectors

**Found by** a model testing the clients and connectors.

**How it showed**. A run was published with the 60% of its items that were ready, held and aborted. The retry had the other 40% from the run before, and went live.

**Cause**. A name with a record skipped the check for two runs, but the record binds only the ids that it has.

**Fix**. The catalog is checked against each run whose vectors it has for items that are new to the name, if those are over 0.5% of the items that their
sketches share. A sketch keeps each bucket's lowest hash, so a lower one proves that an id was absent.

**Test**. `test_a_name_that_has_passed_may_not_fill_its_catalog_up_from_an_earlier_run`, which failed before.

**Cost**. A catalog that brings items back with vectors that training has not moved is checked as a first one is, and may need `--frozen-item-tower`.

**What failed**. Checking every further catalog would refuse a sparsely trained run once its sample has moved on to other items.
`test_a_sparse_run_may_refresh_its_catalog_with_a_sample_of_other_traffic` shows that it still passes.

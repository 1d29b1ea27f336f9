# B548: a rolled-back model passed under a new name with one more item, once its files were gone

**Found by** a model testing the operator's tools.

**How it showed**. After four later models it was refused as another tower with that run's vectors. With `--frozen-item-tower` it went live.

**Cause**. The log's digest of a model covers its whole catalog.

**Fix**. A run's record, with the sketch of its catalog, is kept for good. For each run that was rolled back, `publish` computes the digest that the new tower would
have had with that catalog. If the log has it, and the sketches agree on their common items, it names that run for the holds.

**Test**. `test_a_rolled_back_model_is_known_among_other_items_once_its_files_are_gone`, which failed before.

**Cost**. `publish` lists the log once more, and reads the records of the runs that were rolled back.

**What failed**. A model that was only replaced is not known so, as that would read every run's records. Nor is one that was calibrated again, or whose vectors were recast.

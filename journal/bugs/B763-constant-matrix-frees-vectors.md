# B763: a constant of two axes let a late item job pass as the repair of a tower

**Found by** a model testing the fixes of `publish`.

**How it showed**. A tower had one trained table and a temperature of shape [1, 1]. One run was held for its hits. The next had all of that run's vectors and went live, and hits fell from 60% to 54%.

**Cause**. A fix of [B528](B528-repair-of-tower-held-for-hits.md) freed a held run's vectors for a tower that kept half of its matrices, and the constant was one of two.

**Fix**. That fix is undone.

**Test**. `test_a_run_that_was_held_for_its_hits_keeps_its_vectors`, which failed before.

**Cost**. B528 is open again.

**What failed**. Weighing the matrices by their bytes was not tried, since a large frozen table would then free the vectors.

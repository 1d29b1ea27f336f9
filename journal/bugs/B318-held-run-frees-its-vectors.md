# B318: any doubt about a run freed its vectors for the next tower

**Found by** a model testing the fixes to `publish`.

**How it showed**. A sound run was held for deleted videos, and the next tower went live with its vectors.

**Cause**. The exemption of B117 took any doubt for a broken tower.

**Fix**. Only a doubt about the tower counts.

**Test**. `test_a_run_that_was_held_for_its_catalog_keeps_its_vectors`.

**Cost**. None.

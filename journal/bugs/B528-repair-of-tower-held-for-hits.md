# B528: the repair of a tower that was held for its hits was refused

**Found by** a model testing the clients and connectors.

**How it showed**. A tower with a wrong bias was held and aborted. The whole one, with the same vectors and a new name, was refused as a late item job.

**Cause**. Only a hold that names the tower freed a run's vectors, since [B318](B318-held-run-frees-its-vectors.md).

**Fix**. A hold for hits frees them for a tower that gains over 7% of the hits, each measured against the serving generation, and that keeps at least half of the held tower's matrices.

**Test**. `test_a_tower_that_was_held_for_its_hits_may_be_mended`, which failed before. It also shows that either sign alone frees nothing.

**Cost**. A late item job passes after such a hold if training leaves half of the tower's matrices alone and still gains so much. A repair that changes most
matrices, or gains only among the best 10, still needs `--frozen-item-tower`.

**What failed**. The gain alone does not tell a repair. With the vectors of their first epoch, the towers of ten real models gained up to 28% in one more epoch, and up to 46% in three.

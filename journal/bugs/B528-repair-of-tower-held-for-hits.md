# B528: the repair of a tower that was held for its hits is refused (open)

**Found by** a model testing the clients and connectors.

**How it showed**. A tower with a wrong bias was held and aborted. The whole one, with the same vectors and a new name, was refused as a late item job.
`--frozen-item-tower` lets it pass.

**Cause**. Only a hold that names the tower frees a run's vectors, since [B318](B318-held-run-frees-its-vectors.md). Fewer hits do not say which half is broken, so to free them for that
would let a late item job pass after such a hold. No fix was tried.

**Test**. `test_a_tower_that_was_held_for_its_hits_may_be_mended`, an expected failure.

# B528: the repair of a tower that was held for its hits is refused

**Found by** a model testing the clients and connectors.

**How it showed**. A tower with a wrong bias was held and aborted. The whole one, with the same vectors and a new name, was refused as a late item job.

**Cause**. Only a hold that names the tower frees a run's vectors, since [B318](B318-held-run-frees-its-vectors.md).

**Fix**. None. The repair needs a new name and `--frozen-item-tower`.

**Test**. `test_a_tower_that_was_held_for_its_hits_may_be_mended` is an expected failure.

**Cost**. One flag, which the refusal names.

**What failed**. The gain alone does not tell a repair. With the vectors of their first epoch, the towers of ten real models gained up to 28% in one more epoch, and up to 46% in three.
Asking also that half of the matrices be kept let a late item job go live ([B763](B763-constant-matrix-frees-vectors.md)), and was undone.

**In 0.6.0.** A sealed repair meets no guess. Unsealed, any hold that a tower can cause frees the vectors, and the test passes. [Proofs and guesses](../proofs-and-guesses.md) has the reasons.

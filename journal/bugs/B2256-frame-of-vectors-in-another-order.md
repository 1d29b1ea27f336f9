# B2256: a data frame of vectors in another order than the ids was confirmed

**Found by** a model testing the fixes of writes.

**How it showed.** `add_unsealed(run, [9001, 9000], frame.groupby("item_id").mean())` gave each video the other's vector. `embed_rows` sealed such a frame too.

**Cause.** Only the index of attributes was compared with the ids.

**Fix.** That of vectors is too.

**Test.** `test_vectors_whose_index_has_the_ids_must_have_their_order`.

**Cost.** None.

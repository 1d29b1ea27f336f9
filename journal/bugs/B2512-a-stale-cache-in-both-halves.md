# B2512: a stale cached item table was sealed if one process exported both halves

**Found by** a model testing the fixes to the clients and input files.

**How it showed.** A trainer exported, trained on and exported again. The first items went live with the second tower, with a recall of 0.70.

**Cause.** The fix of B2505 only made the stale tensor count toward the id, and both halves got that id.

**Fix.** While a module has such a tensor, `embed_rows` also embeds its first batch with a copy that lacks the caches, and refuses if the vectors differ. Refusing each such tensor would stop sound trainers, whose masks do not follow from the weights.

**What remains.** A cache that was filled outside the helpers cannot be told from a constant. The check also misses one that does not touch the first batch, and one inside a look-up. So it does one that `functools` keeps, and one behind a method that was replaced by its compiled form, since the copy then runs the original.

**Test.** `test_only_a_cache_that_follows_from_earlier_weights_is_refused`, which failed before. `test_a_cache_that_the_trainer_filled_beside_earlier_weights_is_refused` and `test_a_table_that_functools_has_cached_is_refused` show the rest.

**Cost.** Only with a cache left over: a copy of the model without its parameters, and one more call of `embed`. An `embed` that draws random numbers is then refused until the cache is cleared. So is one that uses up its input: see [B2631](B2631-embed-was-called-twice.md).

**In 0.8.0.** Fixed by [seals made from files](../seals-from-files.md), since no process loads a second checkpoint. The test is now `test_no_cache_outlives_its_checkpoint`, with the cases "a table" and "functools". A pickled model would bring its cache along, and is refused. A stale table that the trainer itself saves and uses, as in a persistent buffer, is part of its model, and no seal can tell.

# B530: a table from ids to tags was held for its zeros if it had 8 or 16 bits

**Found by** a model testing the clients and connectors.

**How it showed**. A table of uint8 `[ids, 4]` or int16 `[ids, 1]`, used only as indices, was held for 3,852 KiB of zeros. It passes once it is accepted.

**Cause**. Every matrix of such a type was taken for quantised weights.

**Fix**. It goes by its use. If its values reach the index of a look-up, and otherwise only comparisons, its zeros do not count toward the tower's, or as those of
a new table. The manifest marks it with `indices`.

**Test**. `test_zeros_in_a_narrow_table_from_ids_to_tags_hold_nothing`, which failed before, the tests of `FindIndices`, and `test_codes_that_have_gained_zeros_are_held`.

**Cost**. The codes of a product-quantised table have the same graph. If they are half written, their zeros hold the rollout only against a serving tower that has
such a table. A table of flags that is cast to floats still looks like quantised weights.

**What failed**. Leaving such a table out of the tower's weights, as one of int32 is, would have lost that comparison too.

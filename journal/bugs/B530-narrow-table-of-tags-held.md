# B530: a table from ids to tags is held for its zeros if it has 8 or 16 bits (open)

**Found by** a model testing the clients and connectors.

**How it showed**. A table of uint8 `[ids, 4]` or int16 `[ids, 1]`, used only as indices, was held for 3,852 KiB of zeros. It passes once it is accepted.

**Cause**. Every matrix of such a type is taken for quantised weights. A fix would go by its use, as [B116](B116-infinite-bounds-refused.md) does. It was not tried, for lack of time.

**Test**. `test_zeros_in_a_narrow_table_from_ids_to_tags_hold_nothing`, an expected failure.

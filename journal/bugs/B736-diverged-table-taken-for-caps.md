# B736: a diverged table went live if values of the request capped it

**Found by** a model testing the fixes of towers and clients.

**How it showed**. An embedding with two rows of infinity, under `minimum(e, 50 * w + 50)`, was acknowledged. Users who had viewed such an item got values of
100, where others had under 1.

**Cause**. The second fix of [B525](B525-more-infinite-bounds.md) took the table for the bound.

**Fix**. That fix is undone: rows that are looked up for `Min` or `Max` are values.

**Test**. `test_a_diverged_table_is_refused_though_the_request_caps_it`, which failed before, and `RowsThatARequestCapsAreNoBound`.

**Cost**. B525 is open again: a sound tower that looks up infinite caps is refused.

**What failed**. The table's shape does not tell the two apart. Caps may have several values in a row, and a trained bias for each item has one.

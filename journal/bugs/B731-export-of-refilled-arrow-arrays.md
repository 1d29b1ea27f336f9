# B731: `write_export` wrote the last history for all, if Arrow arrays shared a refilled buffer

**Found by** a model testing the fixes of towers and clients.

**How it showed**. All 50 lines of `histories.jsonl` were the same, as in [B531](B531-export-of-refilled-histories.md).

**Cause**. A shallow copy of an Arrow array shares its memory.

**Fix**. That of [B730](B730-export-of-protobuf-fields.md).

**Test**. `test_whatever_the_client_takes_is_exported_and_embedded_as_it_was_given[Arrow]`, which failed before.

**Cost**. See B730.

**What failed**. See B730.

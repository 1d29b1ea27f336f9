# B531: `write_export` wrote the last request for all, if a generator refilled one array

**Found by** a model testing the clients and connectors.

**How it showed**. All 500 lines of `histories.jsonl` were the same.

**Cause**. The requests were gathered first, and encoded later.

**Fix**. Each is encoded as it arrives. At first it was copied, which caused B641, [B730](B730-export-of-protobuf-fields.md) and B731.

**Test**. `test_a_generator_may_fill_the_same_arrays_for_each_request`, which failed before.

**Cost**. A copy of the sample in memory.

**What failed**. A deep copy of the whole request would refuse a dictionary's keys as ids.

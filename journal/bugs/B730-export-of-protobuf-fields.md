# B730: `write_export` crashed on a history that was a protobuf repeated field

**Found by** a model testing the fixes of towers and clients.

**How it showed**. `Request(log.item_ids)`, which the client takes, raised `PickleError`.

**Cause**. The fix of [B641](B641-export-copies-whole-tensor.md) made a shallow copy of each array, and protobuf's containers have none.

**Fix**. Nothing is copied. Each request is encoded as it arrives, by the client's own `encode`. If it is in the sample of known vectors, `embed=` is called on
it then too.

**Test**. `test_whatever_the_client_takes_is_exported_and_embedded_as_it_was_given[protobuf]`, which failed before.

**Cost**. An iterator's length is not known, so its sample is a reservoir: `embed=` is called about 400 times for 10,000 requests, and always on the first 64. A
list still takes 64 calls.

**What failed**. Copying by type, twice. Giving `embed=` the encoded request's lists would break a function that expects the arrays or tensors that the caller
gave.

# B641: `write_export` copied a whole PyTorch tensor for each of its rows

**Found by** a model testing the clients and connectors.

**How it showed**. 150 histories that were rows of one tensor of 12.8 MB took 1,842 MiB. A sample of 10,000 would have ended the training job.

**Cause**. The fix of [B531](B531-export-of-refilled-histories.md) made a deep copy of each request's arrays, and that of a tensor's view has all its storage.

**Fix**. A tensor is cloned, and any other array gets a plain copy. The same 150 histories take 9 MiB.

**Test**. `test_a_row_of_a_tensor_is_copied_without_the_others`, which failed before. The tests have no PyTorch, so it has a class that is copied in the same way.

**Cost**. None.

**What failed**. Lists would have been simpler, but `embed=` must get the types that the caller gave.

This fix caused [B730](B730-export-of-protobuf-fields.md), whose fix and test replace it: nothing is copied now.

# B2516: `embed_rows` refused a new frame of vectors for a sorted batch (open)

**Found by** a model testing the fixes to the clients and input files.

**How it showed.** `embed` returned `DataFrame(vectors)`. The error advised to reindex it, which would have given videos each other's vectors.

**Cause.** The fix of B2504 took the new frame's row numbers for the batch's labels in another order.

**Fix.** `embed` must keep its batch's order, so a frame with the default `RangeIndex` counts as an array does. The writer's columns are still refused. The error now asks for an array in the order of the ids.

**What remains.** If `embed` returns a stored frame in the order before the sort, and with the default index, it is paired by place. That input is ambiguous: a sound frame has the same labels.

**Test.** `test_embed_may_return_a_new_frame_for_a_sorted_batch`, which failed before. `test_embed_may_not_return_the_unsorted_frame_for_a_sorted_batch` shows the rest.

**Cost.** What remains.

**In 0.8.0.** With [seals made from files](../seals-from-files.md), the trainer's sample is embedded again in another order and in two batches. Code that reorders or ignores its batch then fails before any export, which `test_a_vector_may_not_depend_on_its_batch` shows. What remains is code that goes wrong only for batches unlike the sample, such as a frame whose index is not the default when the sample's was. It is tried only on ids, frames, Arrow tables and dictionaries of columns.

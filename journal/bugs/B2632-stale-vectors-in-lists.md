# B2632: stale vectors were sealed if a module remembered them as lists

**Found by** a model testing the fixes to the clients and input files.

**How it showed.** An item job kept `self.vectors[id] = vector.tolist()`, and loaded the next checkpoint. The old items went live with the new tower, with a recall of 0.70.

**Cause.** The fix of B2505 let only tensors and arrays go stale, so that counters would not.

**Fix.** So do data frames, and lists of at least eight floats that are kept by place or by id.

**What remains.** Lists under string keys, shorter ones and other objects do not, since a module's notes have those forms. A frame, and a table that is named as a cache, do not count toward the id. Only the check of B2512 sees them, within its limits.

**Test.** `test_vectors_that_are_remembered_as_lists_go_stale_too`, which failed before. Its case with string keys shows the rest.

**Cost.** A worker that loads another checkpoint must clear such lists too, even if they are only notes (B2653).

**In 0.8.0.** Fixed by [seals made from files](../seals-from-files.md), since no process loads a second checkpoint. The test is now `test_no_cache_outlives_its_checkpoint`, with the case "lists under strings".

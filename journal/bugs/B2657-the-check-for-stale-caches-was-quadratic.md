# B2657: each upload took seconds beside a growing cache of tensors

**Found by** a model testing the fix of B2652, which made every upload pay what only the first had.

**How it showed.** An upload took 0.9 s of CPU beside 600 cached tensors, and 3.9 s beside 1,200.

**Cause.** The model is copied within the guard against other models' weights. That read all arguments of each tensor's `__deepcopy__`, and so the memo of all that had been copied.

**Fix.** The guard reads only the tensor there.

**Test.** `test_the_guard_does_not_read_a_copys_memo_for_each_tensor`, which failed before. It needs PyTorch, which CI lacks.

**Cost.** None.

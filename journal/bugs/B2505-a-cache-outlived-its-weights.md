# B2505: a seal hid a cached item table after other weights were loaded

**Found by** a model testing the clients and input files.

**How it showed.** A module computed its item table on first use. A worker exported one checkpoint, loaded the next and exported again. The first one's items went live as sealed, with a recall of 0.70.

**Cause.** What a layer caches while the helpers run it does not count (B2440), and nothing tied that to the weights.

**Fix.** Each layer remembers the digests of the weights beside which it cached. With other weights, its cached tensors count again. Counters do not, and a part of the same model is no other weights.

**Test.** `test_a_cached_tensor_counts_once_the_weights_have_changed`, which failed before.

**Cost.** A worker that loads another checkpoint must also clear caches that do not follow from weights, or its rows are refused.

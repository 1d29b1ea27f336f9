# B601: `status` called copies of shards replicas

**Found by** a model checking the documentation.

**How it showed**. With 7 replicas that held shards, it printed `10/10 replicas` as ready.

**Cause**. The count is of copies, and a replica holds several.

**Fix**. It says `copies`.

**Test**. `StatusView.CountsCopiesOfShardsAsSuch`, which fails with the earlier word.

**Cost**. None.

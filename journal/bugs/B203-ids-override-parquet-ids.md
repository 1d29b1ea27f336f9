# B203: `--ids` overrode a Parquet file's own ids in silence

**Found by** a model testing the clients and connectors.

**How it showed**. The file of ids had another row order than the table, and the pair served with 47% of the model's best items.

**Cause**. With `--ids`, nobody looked for ids beside the vectors.

**Fix**. They are compared. A column that is named for the items must agree. Any other counts only if it holds the same ids in
another order, so row numbers contradict nothing.

**Test**. `test_ids_may_not_contradict_those_beside_the_vectors`, which failed before.

**Cost**. That column is read too.

# B114: a float16 tower converted its whole table for every request

**Found by** a model testing publishing.

**How it showed.** A table of 20,000 rows cost 50 times as much as in float32, and one of 2 million was refused for memory.

**Cause.** A large table is an input of the graph. ONNX Runtime computes a float16 `Gather` that stands among float32 operators in float32
too, and can fold the table's conversion only for an initializer.

**Fix.** A `Cast` to float32 and one back follow each look-up in such a table. The runtime then leaves the look-up alone.

**Test.** `TowerFiles.AFloat16TableIsOnlyLookedUp`, which failed before.

**Cost.** None.

**What failed.** A first form of the test passed without the fix: a `Gather` whose indices are an input of the graph is not converted.

# B209: `write_export` recorded wrong vectors for a tower that hashes ids

**Found by** a model testing the clients.

**How it showed.** `publish` refused the sound export, as its vectors differed from the recorded ones.

**Cause.** Without `embed=`, the vectors came from ONNX Runtime alone, which sums 64-bit integers in floating point.
genpin is exact.

**Fix.** None are recorded if integers that come from `item_ids` reach such an operator.

**Test.** `test_no_vectors_are_recorded_where_the_runtime_alone_would_round_a_hash` in `tests/test_python_export.py`,
which failed before.

**Cost.** Such a tower is held to the trainer's vectors only with `embed=`.

**What failed.** ONNX's type inference would tell integers more exactly, but crashes on some sound graphs (B210).

# B324: `write_export` failed on ordinary int8 towers

**Found by** the model that fixed [B207](B207-int8-not-loaded.md), as its twin.

**How it showed.** Without `embed`, `write_export` raised the runtime's error for a tower that uses an int8 weight twice, or has `QLinearMatMul`.

**Cause.** It always set `session.x64quantprecision` to record the tower's vectors.

**Fix.** It asks the runtime for one product that saturates without VNNI, and sets the option only if it does. If the runtime then rejects a
graph that it otherwise loads, no vectors are recorded.

**Test.** `test_an_int8_tower_is_exported_with_exact_vectors_or_none`, which failed before. Under Valgrind, whose CPU has AVX2 and no VNNI, the
probe saturated, a weight that is used once gave the exact sum, and one that is used twice gave no vectors.

**Cost.** On such a CPU, those towers have no `tower.vectors.json` unless `embed` is given.

**What failed.** Just to drop the option would record saturated vectors, and `publish` could then refuse a sound tower. B207's mend in Python
would be a second copy of it.

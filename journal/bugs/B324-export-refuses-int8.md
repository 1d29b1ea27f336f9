# B324: `write_export` fails on ordinary int8 towers (open)

**Found by** the model that fixed [B207](B207-int8-not-loaded.md), as its twin.

**How it showed.** Without `embed`, `write_export` raises the runtime's error for a tower that uses an int8 weight twice.

**Cause.** It still sets `session.x64quantprecision` to record the tower's vectors.

**Fix.** None yet. Just to drop the option would record saturated vectors on a CPU without VNNI, and `publish` could then refuse a sound tower.

**Test.** `test_an_int8_tower_that_uses_a_weight_twice_is_exported` in `tests/test_python_export.py`, which is expected to fail.

**Cost.** None yet.

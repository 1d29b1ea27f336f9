# B2042: Python sent a NumPy time as nanoseconds

**Found by** a model testing the clients.

**How it showed.** With such a `max`, 129 of 200 videos were later than the bound.

**Cause.** Bounds, features and the writer each converted values in their own way. `tolist` makes a bare integer of a time in nanoseconds.

**Fix.** Bounds and the writer share `attribute_value`, which gives seconds. Weights and features refuse a time, since only the tower knows its unit. Arrow's columns and scalars are now read as NumPy's are, and masked ids are refused.

**Test.** `tests/test_awkward_values.py`.

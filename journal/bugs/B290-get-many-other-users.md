# B290: the fix of B45 gave one user another's answer

**Found by** a model testing the fixes to the clients.

**How it showed.** A generator that used one NumPy buffer for every request got 2,048 of 3,072 answers for other
histories.

**Cause.** Requests were kept as given, and encoded again when their answers were renewed.

**Fix.** Each is encoded as it is taken from the caller, and kept so.

**Test.** `test_a_long_list_is_current_when_it_is_handed_over` in `tests/test_python_client.py` now uses one buffer. The
tester's script failed before the fix and passes after.

**Cost.** None.

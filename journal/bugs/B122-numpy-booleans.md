# B122: NumPy booleans were refused

**Found by** a model testing the clients.

**How it showed.** A boolean input refused `shares > 0.5`.

**Cause.** `np.bool_` is not an `Integral`, so it was sent as a float.

**Fix.** NumPy's arrays and scalars become Python's own first.

**Test.** `test_numpy_booleans_are_integers` in `tests/test_python_client.py`, which failed before.

**Cost.** None.

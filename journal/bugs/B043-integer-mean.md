# B43: the mean of integers wrapped around in a tower

**Found by** a model testing unusual towers.

**How it showed.** With `ReduceMean` on int32 Unix times, 200 of 200 user vectors were wrong, and `publish` passed.

**Cause.** Our own mend of the operator added up in the tensor's type, wrapping, and then divided. The known answers came from the same
code. The test of integer operators had taken a wrapped sum, divided, as its reference.

**Fix.** The mean adds up in 128 bits, and is narrowed after the division.

**Test.** `TowerFiles.AMeanOfIntegersDoesNotWrapAround`, which failed before. `tests/test_tower_integers.py` now compares with an exact
fraction.

**Cost.** None.

# B2046: a time for an integer attribute was stored as raw ticks

**Found by** a model testing exports and input files.

**How it showed.** `2020-01-31 12:00:00` became 1580472000000000, so an expired video stayed.

**Cause.** Arrow's cast to int64 drops the unit.

**Fix.** A time becomes seconds first, and is refused unless they are whole.

**Test.** `tests/test_awkward_values.py`.

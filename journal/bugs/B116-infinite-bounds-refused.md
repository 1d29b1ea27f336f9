# B116: infinite bounds were refused as a diverged model

**Found by** a model testing `publish` with real models.

**How it showed**. Clip bounds such as `[24, inf, 3600]`, and a matrix of open bucket edges, were refused, and no flag let them
pass.

**Cause**. A bound was known by its values: only a sorted tensor of one axis passed.

**Fix**. It is known by its use. A tensor may hold infinities if it reaches only `Min`, `Max`, `Clip` and comparisons, also
through operators that just move values. NaN is still refused.

**Test**. `test_infinite_bounds_pass`, which failed before, and `test_a_bound_may_not_be_computed_with_or_be_nan`.

**Cost**. None.

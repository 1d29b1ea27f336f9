# B525: more sound towers with infinite bounds were refused

**Found by** a model testing the clients and connectors.

**How it showed**. Caps such as `[24, inf, 3600]` were refused as a diverged model in `where(x > caps, caps, x)` and in `minimum(x, caps[kind])`.

**Cause**. [B116](B116-infinite-bounds-refused.md) knew only `Min`, `Max`, `Clip` and comparisons, and [B321](B321-looked-up-infinities-and-part-names.md) takes all that is looked up for a value.

**Fix**. A `Where` that chooses between the two sides of its own comparison counts as `Min` or `Max`. Rows that are looked up count as a bound if the other operand
depends on the request, and then only with the infinity that lets every value through: positive for `Min`, and negative for `Max`. `GatherND`, which PyTorch
writes for `caps[kind]`, and `GatherElements` are look-ups too.

**Test**. `test_infinite_bounds_pass[chosen where it is passed]` and `test_infinite_bounds_may_be_looked_up`, which failed before, and the tests of `FindBounds`.
`test_rows_that_are_looked_up_are_no_bound` still passes.

**Cost**. A diverged table passes if it has no NaN, is only used in `Min` or `Max` against values of the request, and has only the infinities that those drop.

**What failed**. The first attempt looked only at the way from the table to the operator, which is the same for caps and for a diverged table that is clamped.

# B525: more sound towers with infinite bounds were refused, fixed in part (open)

**Found by** a model testing the clients and connectors.

**How it showed**. Caps such as `[24, inf, 3600]` were refused as a diverged model in `where(x > caps, caps, x)` and in `minimum(x, caps[kind])`.

**Cause**. [B116](B116-infinite-bounds-refused.md) knew only `Min`, `Max`, `Clip` and comparisons, and [B321](B321-looked-up-infinities-and-part-names.md) takes all that is looked up for a value.

**Fix**. A `Where` that chooses between the two sides of its own comparison counts as `Min` or `Max`.

**Test**. `test_infinite_bounds_pass[chosen where it is passed]`, which failed before.

**Cost**. None.

**What failed**. Caps that are looked up have the graph of a diverged table that is clamped, so they are still refused: `test_infinite_bounds_may_be_looked_up`
is an expected failure.

A second attempt took looked-up rows for a bound if the other operand depended on the request, and the infinity was the one that lets every value through.
A diverged table under `minimum(e, 50 * w + 50)` meets both conditions, and went live ([B736](B736-diverged-table-taken-for-caps.md)), so it was undone.

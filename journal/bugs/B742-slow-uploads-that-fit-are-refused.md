# B742: slow uploads that fitted the budget were refused

**Found by** a model testing the nodes.

**How it showed.** Eight clients at one address sent bodies of 3.8 MB, which took 0.8 s each to arrive, to a gateway of 256 MiB. 27 to 29% got 429.

**Cause.** The fix of [B711](B711-large-json-bodies-close-each-other.md) let a body wait for a quarter of a second, but a claim lasts for up to a second.

**Fix.** A body waits for up to 2 s, and keeps its place until it is parsed. None of 90 and 91 were then refused (two runs).

**Test.** `Http.LargeBodiesThatWouldPassTheBudgetTogetherAreRefusedAtTheirHeaders` now sends its requests at once, and demands that a second is admitted. That fails without the fix.

**Cost.** Under an overload of large bodies, this refusal comes after 2 s. Those that wait are not served in order.

**What failed.** The longer wait alone: of 128 clients with 1 MB, 138 to 212 lost their connections in 3 s, against 107 to 195 before and 25 to 35 now. Keeping the place until the answer let the same client take it again, and 6 of 45 slow uploads were refused.

# B2385: a copy that lagged in the item log counted the rank

**Found by** a model testing the fix of B2110. It was never released.

**How it showed.** One of two copies had missed 400 additions. Of 600 answers that met their `min_position`, 103 gave rank 600 as 417, and `COUNTED`.

**Cause.** The count is a round of its own, and any copy could take it.

**Fix.** It asks for the answer's position, so a copy that is behind passes it on. One that has yet to show those additions makes the rank `ABOUT`.

**Test.** `test_a_copy_that_lacks_the_answers_additions_does_not_count`, which failed before the fix.

**Cost.** None.

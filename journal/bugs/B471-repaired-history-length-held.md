# B471: the repair of a history's length is held as the model that was rolled back (open)

**Found by** a model testing the fixes to publishing and towers.

**How it showed**. An export had fixed the history at 8 views. The repair frees that axis, so users with more views get other vectors, and yet it is
held as `rolled-back`.

**Cause**. The graph's digest leaves out the inputs' shapes, and equal digests are taken for one model before any answer is compared.

**Test**. `test_a_repair_of_the_historys_length_is_a_new_model`, an expected failure.

# B2461: `route import` moved keys to an arm without their filters

**Found by** a model reading the code.

**How it showed**. An import with the same shares and another dealing succeeded. It moved keys to a model that was published without `--require-filter`.

**Cause**. The check compared arms that shrink with arms that grow. An import can move keys between any two.

**Fix**. It compares each pair of arms between which a key moves.

**Test**. `test_an_import_of_the_same_shares_moves_no_keys_past_a_filter`, which failed before.

**Cost**. None.

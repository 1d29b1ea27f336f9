# B2442: rolled-back attributes and flags still returned in three ways

**Found by** a model testing the fixes to publishing and the clients.

**How it showed.** With `--allow-older` after another refresh, with the serving manifest lost, and for a canary's flags in a catalog without attributes.

**Cause.** The fix of B2034 asked only if the serving generation had the same catalog, and logged only generations with attributes.

**Fix.** Every generation's variant is logged, and one that was undone always speaks first.

**Test.** `test_a_canarys_flags_stay_out_once_it_is_logged`, and the last case of `test_attributes_that_were_rolled_back_stay_out`, which failed before. The lost manifest was tried only with the finder's script.

**Cost.** One more empty object for each generation.

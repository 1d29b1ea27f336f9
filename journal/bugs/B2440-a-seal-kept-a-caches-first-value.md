# B2440: a seal kept the first value of an attribute that a layer had once touched

**Found by** a model testing the fixes to publishing and the clients.

**How it showed.** `forward` clamped a buffer in place. The worker later loaded new features, and its seal stayed the same, so a wrong pair went live.

**Cause.** What a layer changes while it runs counts with its earlier value, and that was never undone. B2430 widened it to changes in place.

**Fix.** It holds only while the attribute is as the layer left it.

**Test.** `test_what_a_layer_caches_while_it_runs_does_not_count`, whose new case failed before.

**Cost.** A cache that the caller's own code fills further now changes the checkpoint id.

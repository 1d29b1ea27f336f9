# B2314: a test took the client's probes for a trial's requests

**Found by** CI, in which `test_a_tower_that_refuses_live_requests_is_held_and_a_sound_one_passes` failed twice.

**How it showed.** The gateways had counted a few more requests than `genpin load` had sent. Side by side on crowded cores, it failed 3 of 8 runs with 0.6.0, and 1 of 8 with the fixes.

**Cause.** From reading, the client tests a gateway that is far slower than the others with a copy of a request. The test allowed for no copy.

**Fix.** Each gateway gets a load of its own, so none is the slower one. The rate and the assertions are the same. It then passed 8 of 8 beside those runs.

**Wrong guess.** We first suspected the client's new replacement of connections (B2291).

# B624: a gateway that stopped in good order during a trial was gone before the controller saw it

**Found by** a model testing the core.

**How it showed.** Two gateways in turn got SIGTERM while each was asked to try a sound generation. It was held as `stopped-gateways` in 4 of 4 runs.

**Cause.** B550 relies on the controller seeing a gateway drain. One without open streams exited, and revoked its lease, within 0.14 s.

**Fix.** A gateway that the record's trial names goes on for a second after it has said that it is stopping.

**Test.** `test_a_gateway_that_is_stopped_in_a_trial_stays_until_a_controller_can_see_that`, which fails without the fix. It checks the stay, and B550's test what the controller makes of it.

**Cost.** That second. A stop that no leading controller sees in it still counts, and `accept` ends that hold.

**What failed.** Nothing was tried in vain.

# B481: one gateway's short lapses stall an idle cluster's publish, with no hold

**Found by** a model testing the fixes to serving and the controller.

**How it showed.** One of three gateways lost its serving tower's process every 2 s, and was back in a quarter of a second. After 90 s a sound publish still waited for
"gateway-0, which has just begun to serve, to show its traffic". There was no hold to accept.

**Cause.** Since the fix of [B408](B408-outage-skips-trial.md), each lapse gives a gateway another 6 s as `just_ready`. `ChooseFirst` waits for such a gateway without a bound,
and never comes to `silent-gateways`.

**Fix.** After 60 s on end this wait becomes `silent-gateways`, as the others for a gateway do.

**Test.** `Rollout.AGatewayThatKeepsBeginningToServeEndsInAHold`, which failed before.

**Cost.** None.

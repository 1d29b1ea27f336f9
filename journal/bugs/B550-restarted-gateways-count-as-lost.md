# B550: gateways that were restarted in good order counted as lost to the trial

**Found by** a model testing the operator's tools.

**How it showed.** Under a hold for cost, three gateways were restarted in turn with more cores. In 2 of 4 runs the generation was then held as `stopped-gateways`.

**Cause.** A gateway says that it is stopping, but only the trial's own step looked. While the rollout waited for anything else, that went unseen, and the gateway was later just gone.

**Fix.** The controller notes it at every look at the nodes.

**Test.** `Rollout.AGatewayThatStopsInGoodOrderWhileTheTrialWaitsIsNotCountedAsLost`, which failed before.

**Cost.** None. A stop that no leading controller saw still counts, and `accept` ends that hold.

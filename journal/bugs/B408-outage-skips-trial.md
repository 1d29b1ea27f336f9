# B408: after a short outage a busy cluster counted as idle

**Found by** a model testing the core.

**How it showed.** The gateway failed `/readyz` for some seconds. Before the balancer had noticed its return, a generation that refuses everything was committed untried.

**Cause.** Idleness was judged by the last second. Only a gateway that had just started got time to show its traffic.

**Fix.** A gateway gets those 6 s after every lapse, in its status and in a trial that it is running. Gateways that all refuse are not idle. If the cluster has had
a peak in the last day, the trial begins anyway, and waits up to 30 s for requests.

**Test.** `Rollout.AClusterThatWasBusyIsGivenTimeForItsTrafficToReturn` and `GatewaysThatAllRefuseAreNotKnownToBeIdle` fail without it. The gateway's part is shown only by the tester's script,
which passes. `AHoldOutlastsTheTrough…` expected a cutover without a trial in a trough, and now goes through one.

**Cost.** On a cluster that was busy today and has no traffic now, a publish takes up to 40 s longer.

# B505: an outage used up the trial's wait for traffic

**Found by** a model testing the core.

**How it showed.** A busy cluster's only gateway stopped as the trial began, for 35 s, and its balancer returned 15 s after it. A generation that refused every request was "tried on 0 live requests" and committed.

**Cause.** The 30 s for traffic to return ran from the trial's start.

**Fix.** They run from the last moment at which no gateway was ready on the generation.

**Test.** `Rollout.AnOutageOfTheGatewaysDoesNotUseUpTheWaitForTraffic`, which failed before.

**Cost.** After such an outage, a rollout on a cluster that stays idle takes up to 30 s longer.

**What failed.** Time in which gateways are ready but refuse still counts. Otherwise a generation that would end the refusals could wait for good.

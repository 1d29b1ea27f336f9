# B128: `upgrade next` listed the last working gateway

**Found by** a model testing the operator's tools.

**How it showed.** With two gateways, the second was listed while the first still loaded its tower. No gateway answered for that long.

**Cause.** The list took a third of the old gateways, and counted neither those that were loading nor those that were stopping or away.

**Fix.** A gateway that answers is listed only while two thirds would go on answering, and at least one if the cluster has had another within the hour.

**Test.** `Upgrade.TakesNoGatewayWhileTheOtherIsStoppingAwayOrLoading`. It fails with the earlier rule, which lists the gateway at each of its steps.

**Cost.** If one of two gateways is lost for good, the upgrade waits for a new one, or for an hour.

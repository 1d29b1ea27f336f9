# B311: `upgrade next` still listed the last gateway that answered

**Found by** a model testing the fix of [B128](B128-upgrade-takes-last-gateway.md).

**How it showed.** The upgraded gateway came back without its store. It loaded its tower from its disk and refused everything, and the other gateway was listed.

**Cause.** The rule took a loaded generation for a gateway that answers.

**Fix.** A gateway counts only once it says that it has been able to answer for some seconds, and reaches a copy of every shard.

**Test.** `Upgrade.TakesNoGatewayWhileTheOtherRefusesOrReachesNoReplica`, which fails with the earlier rule.

**Cost.** Each round of gateways takes some seconds longer.

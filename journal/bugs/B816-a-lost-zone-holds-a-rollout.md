# B816: a lost zone held a sound generation

**Found by** a model testing large fleets.

**How it showed**. Two gateways of one zone died 1.5 s apart in the trial, and the generation was held for `stopped-gateways`. Under churn, `--leave-held` also failed on a wait of 0.4 s for one gateway.

**Cause**. The trial began again when the first lease ended. The second gateway was dead but still listed, was asked again, and counted as a second attempt's loss.
And once the 30 s for stragglers were over, any shortage was a hold at once.

**Fix**. An attempt runs to its end, reports stand, and the next asks only gateways that have shown life since. Further losses in the same zone do not count if another zone has passed.
A shortage is a hold only after 30 s without progress. See [cutover-under-churn.md](../cutover-under-churn.md).

**Test**. `Churn.AZoneIsLostAtAnyMomentAndAtAnyPace` and `Churn.OneOfManyGatewaysIsReplacedEverySecond` fail on the old rule. `Rollout.AShortageIsAHoldOnlyOnceItMakesNoProgress`.

**Cost**. A rollback that lacks copies is reported as held after 30 s, not 5 s. `accept --for copies` works before that too.

**A generation that killed only one zone's gateways** then passed for the loss of that zone. Now the zone has to bear that out.
The death of a gateway that appeared after the first loss counts. And while a zone that has lost all of its several gateways has other nodes, the trial waits for one of its gateways. After a minute that is a hold for `stopped-gateways`.

`Rollout.AGenerationThatStopsOnlyOneZonesGatewaysIsHeld` and `Churn.AGenerationThatKillsAZonesGatewaysIsNoLossOfThatZone` show it. If a zone has only gateways and none returns, nothing can tell the two apart.

Each new unit test failed with the fix taken out.

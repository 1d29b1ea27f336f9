# B816: a lost zone held a sound generation, fixed in part (open)

**Found by** a model testing large fleets.

**How it showed**. Two gateways of one zone died 1.5 s apart in the trial, and the generation was held for `stopped-gateways`. Under churn, `--leave-held` also failed on a wait of 0.4 s for one gateway.

**Cause**. The trial began again when the first lease ended. The second gateway was dead but still listed, was asked again, and counted as a second attempt's loss.
And once the 30 s for stragglers were over, any shortage was a hold at once.

**Fix**. An attempt runs to its end, reports stand, and the next asks only gateways that have shown life since. Further losses in the same zone do not count if another zone has passed.
A shortage is a hold only after 30 s without progress. See [cutover-under-churn.md](../cutover-under-churn.md).

**Test**. `Churn.AZoneIsLostAtAnyMomentAndAtAnyPace` and `Churn.OneOfManyGatewaysIsReplacedEverySecond` fail on the old rule. `Rollout.AShortageIsAHoldOnlyOnceItMakesNoProgress`.

**Cost**. A rollback that lacks copies is reported as held after 30 s, not 5 s. `accept --for copies` works before that too.

**Still open.** `Rollout.AGenerationThatStopsOnlyOneZonesGatewaysStillPasses` shows what remains, and is expected to fail.

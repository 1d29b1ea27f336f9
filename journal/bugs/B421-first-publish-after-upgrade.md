# B421: while a generation of 0.4.0 served, a far worse model was not held

**Found by** a model testing the clients and connectors.

**How it showed**. It had 23% of the next views where the serving one had 34%, and went live.

**Cause**. An earlier manifest has no hit rate. That was read as 0, so the sample counted as the cluster's own traffic ([B314](B314-own-traffic-holds-sound-model.md)),
and the new model got three times the places. Any easier sample did the same.

**Fix**. Such a manifest's own figures give the rate, rounded up, and one without any gives no allowance. Nor does a model get it that has under 80% of the
serving one's earlier rate.

**Test**. `Judgement.AnEarlierReleasesManifestTellsOwnTrafficByItsOwnFigures` and `AnEasierSampleExcusesNoModel…`. Both fail with the fix undone,
as the tester's script did on the earlier code.

**Cost**. After an upgrade from 0.2.0 or earlier, a sample of own traffic may hold a sound model once.

# B2038: `--mean-recall` was missed when the best items were excluded or taken down

**Found by** a model testing the search. The test for the fix showed the same with takedowns.

**How it showed.** With the best 3,000 excluded, the sample's own requests got 0.83 for a promised 0.95. With each user's best 600 taken down, the test got 0.87.

**Cause.** The share of the tiles, and the bars of a first round, were fitted to the best items of the whole catalog. The next best lie in other tiles, and closer to the threshold.

**Fix.** `QuerySearch::FittedCut` plans as the fit did, and counts the sample's finds that are excluded or taken down. If those are over a tenth, the query scans all tiles with the more forgiving bars, as every further round now does. That mends generations that are already published.

**Test.** `MeanRecall.HoldsHoweverDeepARequestReaches` and `HoldsWhenTheBestItemsAreTakenDown` fail without the fix.

**Cost.** Such requests lose the saving. In the test, a second page visits five times as many tiles as before. Generations without `--mean-recall` are not affected.

**What failed.** We rejected scaling the share by the depth: once a user's topic is used up, the rest may lie anywhere, however small the topic. We also gave every `count` over 200 the whole scan at first. That took four times the visits, and no count that we tried had missed the figure, so it was undone.

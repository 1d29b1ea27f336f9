# B1300: on a dealt index, an answer depended on the queries that shared its pass

**Found by** the reading in [B1200](B1200-later-rounds-overspend-the-bound.md), and then reproduced. It was never released.

**How it showed.** Of 140,000 hits, one batch of 140 queries lost 94, batches of 70 lost 91 to 94, and single queries 87 to 90, by the processor. So equal requests could get different answers, and a short one need not be the head of the one for 200. The floor held.

| Cause | Fix |
|---|---|
| A tile with few pairs was not sieved | Every pair is. Where they are few, `SingleSieve` reads a copy of the item's codes, which takes 32 bytes an item. |
| A tile was swept, which loses nothing, if 24 queries were deep in it | A query's own depth decides, from a cosine of 0.2 in place of 0.36. |
| AVX2 gave a lane the bar of at most 31 depths above the tile's deepest | Each shape's bars are level beyond 48 depths, for all processors. |
| AVX-512's sums could saturate, and then passed more | A query whose sums could do so passes all in that group, on every processor. |
| A count under 200 tested the chances above its own last item, so it could go round again alone | All counts up to 200 test every head. |

**Options not taken.** Sieving every tile whole would have a lone query read 256 lines of it in place of about 30. Sieving only the hits, from the tile, would add about half to such a query's lines at 2M items. Both are by arithmetic.

**What was left** concerned caps, and is [B1520](B1520-capped-answers-depend-on-neighbours.md).

**Tests.** `AQueryLosesTheSameItemsInAnyBatchAndOnAnyProcessor` and `AllCountsUpTo200NeedLowChancesAboveEachHeadOfTheAnswer`. Both failed before. `AllPassTheSameItems` now asks for equality.

# B1500: `min_per_vector` was outside the bound of one in a million

**Found by** an independent reading of the proof against the code. It was never released.

**How it showed**. On planted catalogs, 10 of 1,920 certified answers lacked 11 to 15 of their 200 items.

**Cause**. There were two holes.

1. A loose round tallied each vector's own best hits as separate items, each in a group of its own choice. One item can lead all 16 rankings. Alike vectors lose it together, up to 3% of the time, and each may then reserve another runner-up.
2. A strict round held the sum of the rankings' depths to its limit. Exclusions may know of the seed, and so choose which of 17 rankings is deep. The union was up to 17 times the budget.

**Fix**. Such a query takes the bars for any look from its first round, and each ranking has a fixed part of the depth. A tally that counts one loss 16 times passes nothing, so no loose form was kept.

**Tests**. `ReservedPlacesTakeStrictBars` and `EachOwnRankingHasOnlyItsPartOfTheDepth` both fail without it.

**Cost**. Those queries now cost what a second page does ([strict-rounds](../strict-rounds.md)). Four interests with 20 each take 6.7 times a plain request's CPU at 2M items, and took 3.35.

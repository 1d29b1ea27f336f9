# `--mean-recall` on a dealt index

At 40M items, `--mean-recall 0.95` gained 0.6 to 0.75 on 0.5.0 in passes of 128, and 0.5 in passes of 24. Times are replicas' µs a query on four cores of a crowded Zen 5, scaled from 4 or 8 shards.
Equal programs differed by up to 5% there, so the counts say more than small differences in time.

## Why

A shard has 305 items of each list, so a tile holds nearly two whole lists. A query visited 3,300 tiles, where runs have 970. In a pass of 128, **95% of all tiles had a visitor**, and merely streaming those takes 520 µs of the 850 that 0.5.0 needs in all.

| Change to the looks at tiles | Tiles | Rows | Gain on 0.5.0 |
|---|---|---|---|
| None | 3,300 | 6,200 | 0.65 |
| The lanes of 2, 4 or 8 lists merged by length | 3,350 to 4,480 | 6,400 to 8,100 | 0.64 to 0.66 |
| No streaming | 3,300 | 6,200 | 0.50 |
| The loose sieve | 3,300 | 2,600 | 0.64 |
| That, and shorter looks | 3,030 | 2,600 | 0.65 |

A look reads 60 lines however few of the tile's items matter. Dealing again at publish would change `item_shards.npy` and the stored index. So a replica now keeps the codes once more, list by list in strips of 16 items.
A **probe** adds up a table's entries for each four bits, as fast scans of product codes do, and a query stops in each list where the items cease to be worth it. That takes 38 bytes more for an item.

## Each step

Each row adds to the one above, on the catalog of seed 11.

| Step, in passes of 128 | Lines | Rows | Gain |
|---|---|---|---|
| Signs only, the longest items first, and a record made for each strip | 179,000 | 12,300 | 0.62 |
| One bar's scale for a list, and records written in vectors | 178,000 | 11,800 | 0.70 |
| **Items ordered by length and by how far they lean towards their centroid** | 125,000 | 10,600 | 0.72 |
| A second test of the strips that pass, with the low bits; slices four times as long | 109,000 | 2,600 | 0.76 |
| All queries take 64 lists before any goes on | 110,000 | 2,600 | 0.83 |
| A tighter first test, and a looser second | 114,000 | 3,000 | 0.88 |
| Lists scored in 16 bits, which took preparing from 155 µs to 115 | 124,000 | 2,800 | 1.03, a lucky run |
| Pages touched before they are fetched | | | 1.018 and 1.013 for the two tests, in a race |

We expected the lines to be the cost, and they were under a third of it. A row took 33 ns with its place, since each fetch seems to walk the page tables.
Weights of 36 to 64 for leaning were level, and 128 read half as many lines again. A steeper bar, another pull between queries, and other distances of fetching gained nothing (`experiments/scan_race/probe_fetching.patch` has the last).

## Where it stands

On seed 5820377, in 15 and 21 alternated turns, with the worst in brackets:

| Gain on 0.5.0 | Before | Now |
|---|---|---|
| 40M, passes of 128 | 0.75 (0.63) | **0.89** (0.75) |
| 40M, passes of 24 | 0.53 (0.44) | 1.06 (0.93) |
| 2M, passes of 128 | 1.14 (0.90) | 1.04 (0.94) |
| 2M, passes of 24 | 0.76 (0.69) | **0.73** (0.64) |

**So the 0.95 that was wanted at 40M is missed in large passes.** Probes cost in proportion to the scanned share, and looks hardly do. The shares are about 0.055 at 40M and 0.085 at 2M.
With probes, 2M gained 0.87 and 1.00 in the two sizes of pass. So the fit tries probes up to a share of 0.07, and looks beyond it. That limit was set after seeing this seed.
The 2M rows take the same looks as before, and why they are a few percent slower was not found.

At 2M, probes for a mean of 0.9 had 0.928 against brute force. At 40M, they lost 6.2% of all items that reach a threshold, which are twice as many as an answer has. Whole answers were not checked there.

# Cheaper planning and merging

## The problem

A gateway of the fleet has about 1,100 µs for a feed's request. At 40M items, planning took 760 of those and the merge 140 to 200.
A profile with AVX2 gave a third of planning to the filter's mask of the sample, and another third to the search's trips to memory. The rest was flat.

`experiments/ladder/` gave the counts below, for 1,536 requests of `main` at 40M and 2,048 at 2M. We tuned on those. Its times come from a Zen 5 that had two or three times as many threads as cores, and strayed by a third.

## The limit

The sample of 40M items has 2,800 tiles. This is what one request must read of it, in lines of 64 bytes.

| | Before | Now |
|---|---|---|
| Masks, about 20 lines for a tile | 56,000 | 4,300 |
| Codes, about 45 for a visit | 11,000 | 9,000 |
| Rows, 2 for a pair | about 6,000 | about 6,000 |
| The runs' centroids | 5,000 for each search | 5,000 for a frame |
| The centroids of the finds' lists | 8 for a find | 8 for a list |

These are estimates from the steps of a typical filter and from counted visits. A scattered line costs 7 ns on a quiet machine and 20 when all cores fetch, so the 21,000 that are left take 150 to 420 µs. The search is near that limit, and only fewer lines would help.

Finds are very uneven. For a deep search without a filter, the first 8 tiles held 41% of the weight at 40M, the next 24 held 33%, and the other 120 visits 26%.

## What was kept

| Step | Gain |
|---|---|
| Masks only for the visited tiles (`lazy_mask.h`). The lines of eight scattered tiles are copied side by side, and the usual program runs on the copy. | The masks' share of planning falls from a third to about 12% |
| Four flights in place of three, and a jump after one that was too short | 1.08 to 1.1 searches at 40M in place of 1.2, and about 1.2 at 2M in place of 1.36 |
| No plain round is tried after a flight that was too short and a quarter excluded | One search less for the heaviest users |
| Patience in proportion to the worth of a find | 200 visits in place of 260, for 1% more hits |
| The best finds are cut by a histogram, and sorted once | Sorting was 54 µs; not measured alone |
| Takedowns are looked up for a flight's finds, and not for all that it meets | About 43 µs become 8 |
| Tiles are ordered by keys of 32 bits, and the centroids are scored for a whole frame | Not measured alone |
| A rung's threshold allows for rounding only where copies could need it, and there are 48 rungs | 4% fewer hits at 40M, at the same rate of second rounds |
| The merge looks all hits up in the seen list without branches, and sorts only the eligible ones | 170 µs become about 150 at 2M, with takedowns now among them |
| A round that falls a little short asks for 1.4 times what it lacked, and not 4 times | Not measured; it concerns 0.25% of requests |
| A short block list on the capped attribute is tested on hits, as a long one is | It spares 16% of requests about a fifth of their scan, by a profile |

A lazy mask cannot count what passes. Sixteen evenly spread tiles give that share, which only guides patience, prices and late conditions. Under one item in twenty, the whole mask is made as before.

We first let a flight remember that an earlier one had met many takedowns. That would have given each flight two forms, and exclusions would have chosen between them. A flight now knows nothing of the others.

## Totals

`scan_lab` took four turns with 3aa189cd, on 1,000 other requests, in frames of eight and without takedowns. These are medians in µs, with the worst turn in brackets. The machine had three times as many threads as cores, and the rows include packed hits and other work of those hours.

| | Before | Now |
|---|---|---|
| Planning `main` at 40M, AVX2 | 826 (846) | 478 (491) |
| The same with AVX-512 | 769 (797) | 447 (462) |
| At 2M, AVX2 | 434 (462) | 309 (323) |
| Its merge, of 16 replies | 209 (225) | 167 (193) |
| Planning a plain request at 40M and 2M | 114 and 44 | 113 and 41 |

We had aimed at 250 µs and 50, and missed both. Half of planning is the search's trips to memory, an eighth the masks, and nothing else over a twentieth. The merge takes about 40 ns for each of 4,000 hits, spread over decoding, the seen list, the sort, the cap and the tally.
A slice of the fleet then showed that replicas were the bottleneck, so we turned to [the bars](bolder-bars.md).

## What failed

| Idea | Outcome |
|---|---|
| Far down the order, visit one tile in several and weigh its finds up | A model promised 75 µs. It saved 90 visits for 5% more hits, and 110 for 12%. A few heavy finds widen the margin more than their share. Less patience saves 75 for 1%. |
| Order the tiles again by the cosine that they need, once a threshold is known | 0.4% fewer hits, for 12 µs |
| Tighter looks in the sample, by 5 to 10 levels | Up to 2% more hits, and no time that we could measure |
| Searching for a frame's requests together | Not built. A frame has 1 to 8 requests, and each visits a fourteenth of the tiles. |
| A floor: the rung only sets the bars, and a second threshold that knows the exclusions says which hits come back | Sound, but it gains 3% of the hits over finer rungs, and needs a section. Not built. |
| One search that knows the exclusions, with rungs on a grid around a short blind search | It would save the last 0.1 searches at 40M. On a catalog without structure the grid would lie far too low. Not built. |
| Sending a Bloom filter to the replicas only if that saves bytes | For users who have seen their best, the replicas scored four times as many items, and the merge took 100 µs in place of 19. Taken back. |

## Why half as many hits again come back

At 2M, with each margin taken away in turn:

| | Hits over the head | Too few |
|---|---|---|
| As it was | 1.51 | 0.05% |
| No allowance for rounding | 1.43 | 0.10% |
| And 200 rungs for a flight | 1.35 | 0.88% |
| And 2.3 deviations in place of 2 | 1.38 | 0.34% |
| And none | 1.16 | 28% |

So the noise of about 110 finds that are alone with their creator sets a limit near 1.38. A sample four times as large would halve the margin. By the slopes in [bolder-bars.md](bolder-bars.md) that saves the replicas about a tenth, which is about what it would cost the gateways.

# What a pair and a hit cost

**The problem.** At 2M items, half of a replica's time for a feed's request went on what follows the looks: 46,000 pairs were sieved, 25,000 rows tested at 8 bits, and 6,600 vectors scored, for 4,500 that reached the threshold.
We wanted to test far fewer rows. **That failed: by the counts below, a finer test of a pair would save too little.** A fifth of the scores and many instructions are gone, and rows and scores now run at the speed of memory.

Counts are from `scan_lab` on the feed of seed 11, with AVX2. Together with [the new fetches](fetching-tiles.md#old-and-new-in-turns), a feed's search at 2M gained 1.16 to 1.19 on 32 cores with AVX2.

## The limit

`experiments/trips/trips.cc` fetches random rows. On a quiet machine with 32 virtual Zen 3 cores, in ns for each row:

| Lines in a row | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| One thread | 8 to 30 | 13 to 24 | 24 to 36 | 45 to 70 |
| 32 threads | 18 to 28 | 37 to 50 | 68 to 93 | 145 to 185 |

So a line costs 7 ns, or 20 when all cores want one, whatever the pattern, the distance or the hint. Those 32 cores are also 16 real ones, so instructions cost nearly twice what they do alone.
Lines and instructions are what to count. A request at 2M needed 50,000 lines of rows, 53,000 of vectors and up to 18,000 of ids and attributes.

## Why five to fourteen rows are tested for a hit

Each tested row's true score, as a distance under the threshold in cosines:

| For a request | Reach it | Up to 0.04 under | To 0.1 | To 0.2 | More | Of all those, strict |
|---|---|---|---|---|---|---|
| 2M | 4,600 | 2,200 | 5,400 | 8,500 | 5,200 | 5,000, from 8% of the queries |
| 40M | 3,900 | 3,700 | 12,400 | 20,500 | 17,200 | 13,300, from 3% |

These items need a cosine of only 0.2 at 2M and 0.3 at 40M, since they lie in the user's own lists. Two bits estimate a cosine with a deviation of 0.032, and the sieve must forgive three of those.
Items get e times as many with each 0.085 at 2M and 0.055 at 40M. So the rows follow from the codes' two bits. By arithmetic, an item's own length or fit would take only about a tenth off that margin.

## Designs that were counted, and not built

These are lines for a request at 2M in float32, by that table. A test's margin is its error, for a hard bound, or some deviations of it under the random rotation.

| After the sieve | Margins | Lines | Why not |
|---|---|---|---|
| 8 bits, with a query of 7 | 0.038 | 104,000 | As it was |
| **8 bits, with a query of 16** | 0.016 | 92,000 | Chosen |
| And a scale and a centroid for each lane | 0.006 | 89,000 | Sweeps need one for the tile |
| The row's upper four bits first, in one line | 0.14 or more | 85,000 or more | One more stage for most pairs |
| A line of four rotated bits, with a strict chance, then 8 bits | 0.067, 0.016 | 85,000 | 32 more bytes an item, and a change to the proof |
| That line with a loose chance, then the vector | 0.035 | 75,000 | A new loss table, and a chance for the deep hits that now have none |
| Four bits on top of the two codes, then four more | 0.037, 0.004 | 69,000 | Needs the codes again with fine weights, and sweeps still need their rows |
| Only the vectors of the hits | | 36,000 | |

The best of them saves a further tenth of all lines of a scan, since the tiles stream too. The line with a loose chance is the one to try, for float16: it would read 50,000 lines in place of 71,000, and could replace both the rows at 8 bits and the second codes.
So [one copy of the rows](smaller-rows.md) has no better case than it had.

Judging before scoring would spare the 8% of hits that are blocked, and judge the 14% of contenders that are no hits. That is about even.

## What each change gained

These are from a crowded Zen 5, where alternated turns strayed by a tenth. Shares of a profile are steadier.

| Change | Effect at 2M |
|---|---|
| Queries of 16 bits for scattered rows, and for what a sweep passes | 5,180 scores in place of 6,480 with AVX2, and 5,070 for 5,660 with AVX-512. At 40M, 4,800 for 6,900. A gain of 1.12 and 1.06. |
| Hits judged one attribute at a time, and a bit for each hash of a blocked value | From 5.3% of the profile to 2.6% |
| Scores and single sieving as kernels for many pairs, rows' needs worked out by tile, and the AVX2 sieve's addresses 32 at a time | 1.02, within the noise |

The rounding of a 7-bit query had been more than half of the rows' margin, because it is multiplied by the tile's longest residual.

## What failed

| Raced on Zen 3, at 2M | Gain |
|---|---|
| Tiles with up to 120 or 250 pairs sieved singly, in place of 56 | 0.99 to 1.00, and 0.95 to 0.97 |
| No strict sieve, or only from 128 pairs | 1.01 to 1.04, and 1.00 to 1.03. It reads 15,000 more lines, which a race does not charge to the other cores. Not kept. |
| Loading or fetching the first line of all 512 rows beforehand | 1.00 to 1.02 |

Noting each hit inside the loop that scores, where we took the time to be free, changed nothing in the profile. We also counted a third fewer instructions for the last row of the table above, and expected 1.14.

## What stands in the way

On 32 Zen 3 cores, in passes of 24, a row takes about 25 ns and a score 120. That is 13 ns a line, between what one core and all cores can get. Together they are 21% of the scan at 2M.
Listing and sieving are 11%, of which nearly half is the transposition of each tile. Stating a hit's chance, judging and keeping it are 8%.
Only fewer hits, or float16, would take much off the first: rows and scores both go by the threshold.

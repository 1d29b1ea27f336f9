# Making the guaranteed scan cheaper

Signatures were last in 3368a36. [rotated-codes.md](rotated-codes.md) has what replaced them.

All figures are `search_lab` on the reference workload at 2M items, in batches of 1,024, on a Zen 5 machine that others kept busy. Times moved by a fifth between
runs, so the counts matter more.

## Sweeps

The first scan took 540 to 720 µs: 3,330 looks of 104 columns, and 36,700 rows that passed them. Listing and scoring those rows one at a time took 7 ns each, over a third of the time. Most came from
a tenth of the visits, where the needed cosine is under 0.5 and no look rules much out.

Those visits now skip the look, and multiply all 512 rows with 16 to 48 queries side by side.

| | Sweeps | Looks | Columns each | Rows | µs |
|---|---|---|---|---|---|
| Looks alone | | 3,330 | 104 | 36,700 | 540 to 720 |
| With sweeps, by the intrinsic | 650 | 2,680 | 73 | 5,100 | 600 |
| The same, with `vpdpbusd` in assembly | 650 | 2,680 | 73 | 5,100 | 340 to 500 |

We first concluded that sweeps gained nothing. GCC 14 was copying and spilling all 24 sums in every turn of the loop. An exact search fell from 9,000 µs to under 2,000.

## What made no difference

| Change | Counted cost, µs |
|---|---|
| Lists of 8,192 items (kept), 4,096 and 16,384 | 371, 373, 380 |
| 25 rounds of k-means in place of 8 | 370 |
| A bar for each 32 items of a tile, in the model | 1 to 5% less at its best list size, for a dearer visit |

Finer lists have shorter residuals but fewer items to sort by length, and the two cancel.

## Dealing

Runs were dealt widest first to the shard with the fewest items. Ties always fell to the low numbers, so the first 16 shards had 30% more rows to score than the mean. Shards now get equal estimated work.

## `--mean-recall`

One number is fitted: the share of tiles that a query visits. The bars are loosened with the target as well.

| Miss chance for a look, over 1 − R | Fitted share | Sweeps and looks | Mean recall, for 0.95 | µs |
|---|---|---|---|---|
| 1 | 0.18 | 265 | 0.965 | 186 |
| 2 | 0.19 | 278 | 0.967 | 163 |
| 4 | 0.21 | 320 | 0.969 | 159 |

We took 3. Sweeps are now left out in this mode, since they made an answer depend on its batch.

It makes a tenth of the visits and saves under two thirds of the time, because what is left waits for memory. A batch still reads most of each tile's 128 kB, and 600 float32 rows a query come from anywhere. The search of
5724c97 did the same job in about 100 µs, with fine lists that could be left out whole. Picking among only the first 512 hyperplanes would read a quarter as much. Not built.

## What is left

At 40M a query takes about 58,000 looks of 59 columns, 4,600 sweeps and 90,000 rows. The looks are bound by the second-level cache, and the sweeps by the multiplier. Look-ups would be about twice as fast as a sweep
for the visits in between, at the price of a second code.

# What the tallied scan costs

All figures are from `bench/scan/run --against` a build of 0.5.0 (769a8c3), on four cores of a shared Zen 5 machine. The two took turns on the same queries, 30% of which have exclusions.
They are the replicas' µs a query, with preparing on each replica and, at 2M, with second rounds. 40M is scaled from 16 of 64 shards, and has no second rounds.
The catalogs are the ones that the thresholds and the forecast were fitted on.

| Catalog, and queries in a pass | 0.5.0 | Now | Gain: median of 3 or 5, and worst | Wanted |
|---|---|---|---|---|
| 40M, 128 | 4,249 | 2,256 | 1.90, 1.73 | 1.7 |
| 40M, 128, held to AVX2 | 9,450 | 5,216 | 1.82, 1.76 | 1.5 |
| 2M, 64 | 579 | 395 | 1.42, 1.30 | |
| 2M, 128 | 447 | 358 | **1.27**, 1.11 | 1.3 |
| 2M, 256 | 379 | 355 | 1.06, 1.01 | |
| 2M, 128, held to AVX2 | 888 | 612 | 1.37, 1.22 | 1.2 |
| 2M, 128, `--mean-recall 0.95` | 164 | 191 | **0.93**, 0.77 | 0.95 |
| 14 hard cases of 200,000 items, which are dealt by runs | 127 to 270 | 136 to 298 | **0.86** to 1.01, 0.78 | 0.95 |

Three hard cases were under 0.95: dominant dimensions at 0.86, series at 0.88 and duplicates at 0.94. Single turns strayed by 15%, and the work that series does has fallen.
With dominant dimensions, 6% more rows are scored in float32, and adding hits to a job takes twice as long. None of those cases' 280,000 answers lacked an item.

At 2M, 0.06% to 0.17% of queries took a second round. **The gateway pays more there:** planning takes 30 µs in place of 18, and merging 14 in place of 6. At 40M planning is level, at 78.

| For a query | 40M, 0.5.0 | Now | 2M, 0.5.0 | Now |
|---|---|---|---|---|
| Lines looked at | 3,400,000 | 2,160,000 | 198,000 | 173,000 |
| Sweeps | 721 | 0 | 277 | 0 |
| Pairs sieved | 308,000 | 80,000 | 14,000 | 9,900 |
| Rows at 8 bits | 50,000 | 9,500 | 10,400 | 2,650 |
| Rows in float32 | 863 | 655 | 602 | 549 |

At the [prototype's best prices](tally-scan.md), that work has a floor of 1,330 µs at 40M and 160 at 2M, which is 59% and 45% of the time. Those prices are from a busier hour, when 0.5.0 took a fifth longer, so about 47% and 38% are fairer.

Beside Faiss and ScaNN at 2M, on one thread and in three turns, genpin took 278, 328 and 329 µs with its planning. Tuned until every answer had 0.95, Faiss took 1,574, 1,350 and 1,329, and ScaNN 1,521, 1,238 and 1,675.
For a mean of 0.95, the medians were 188, 288 and 281. Only each library's best design was built.

## On Zen 3, with a fresh seed

`bench/scan/run --against` 0.5.0, at 5bb047d with seed 6613907, on a quiet machine of 32 Zen 3 cores. These are medians of five turns, in passes of 128.

| Catalog | 0.5.0 | Now | Gain, and worst | Wanted | Planning and merging: 0.5.0, and now |
|---|---|---|---|---|---|
| 40M | 15,068 | 8,568 | 1.72, 1.68 | 1.5 | 132 and 116, without merging |
| 2M | 1,340 | 1,070 | 1.26, 1.20 | 1.2 | 33 and 56 |
| 2M, `--mean-recall 0.95` | 398 | 555 | **0.71**, 0.70 | 0.95 | 44 and 54 |

Of 30,000 answers at 2M, the worst had a recall of 0.99, and 0.06% took a second round.
At 8.6 ms a query, 200,000 requests/s over 40M items would fill 1,700 such cores, so the target needs faster processors or a cheaper scan.

## Single changes

| Change | Alone |
|---|---|
| [The weighted sample](thresholds.md), and the forecast that goes with it | At 2M, 7% fewer lines, 12% fewer pairs and 14% fewer rows in float32 |
| Looser looks in the sample | A third fewer lines read by the gateway, and 2% more items reach a threshold |
| [Kernels for AVX2](scan-avx2.md) | 1,000 µs in place of 7,000 at 2M, on a busy machine |
| Threads that start on one group share its rotations | 68 rotations a query at 40M in place of 129, on four threads |
| Fetching the end of each query's hits before adding to them | Nothing, and not kept |

## Where the rest goes

At 2M the looks are only 22% of the time. Rows, float32 scores and hits take about 30%, mostly waiting for memory, and the 64 rotations in float64 take 7%.
At 40M the looks are about 40%, and preparing on 16 replicas 9%.

- A sample twice as large at 40M should, by the formula, let 294 items reach a threshold in place of 347. It would double what a gateway fetches and holds, and was not built.
- The lists' scores in 16 bits would save about 2% at 40M.

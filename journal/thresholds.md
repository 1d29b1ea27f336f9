# Thresholds from a random sample

## The problem

A look needs a threshold before the scan. Too high, and the request goes round again, which doubles its latency. Too low, and it costs: the scan's time
grows as about the fourth root of the number of items that reach it. 5724c97 solved a Gaussian model of each list. Users of a cross-cutting trait, and unit vectors in tight
topics, fell outside that model.

## Options

| Option | Outcome |
|---|---|
| A model of the lists, with a surplus fitted at publish | Cheap, and wrong together for all users unlike the sample. Not built again. |
| A first round on a few shards | Two waits for a batch in every request. Not built. |
| A threshold that rises during the scan | Built, and it helps only a process that scans most of the catalog. At 40M each scans under 1%. |
| **The k-th best of a random sample at the gateway** | The count above it is Poisson for any catalog and query, with exclusions and takedowns too |

The sample is searched by the same kernels with loose bars, best tile first. What that misses only lowers the threshold.

`search_lab` on the reference workload. Scan cost is counted, not timed, since the machine was shared: 230 ns a sweep, 12 + 0.75 a column for a look, 5 a row, 70 an exact score.

| Catalog | Sample | Scan, µs | Gateway, µs | Scored in float32 |
|---|---|---|---|---|
| 2M | 1 in 32 | 390 | 39 | 610 |
| | 1 in 16 | 371 | 54 | 524 |
| | 1 in 8 | 357 | 81 | 465 |
| 40M | 1 in 64 | 5,346 | 94 | 1,084 |
| | 1 in 32 | 4,838 | 168 | 744 |
| | 1 in 16, with lists half as long | 4,736 | 218 | 555 |

The rows at 40M come from different builds and slightly different look tables, so the first step overstates the gain by up to 3%. We took 1 in 32, up to 1.28M items, and 1 in 16 with [rotated codes](rotated-codes.md).

| Margin, in deviations | Second rounds | Scan at 2M, µs |
|---|---|---|
| 2.75 | none in 10,000 | 402 |
| **2.5** | 0.05% | 396 |
| 2.2 | 0.26% | 391 |
| 1.8 | 0.68% | 388 |

A second round spends the 1% that may be late, so the last 2% of CPU are not worth it.

## What went wrong

The sample search first stopped after a share of the visited tiles had given nothing. At 40M that took 20 µs and missed half of the best, and the scan paid 500 µs for it. A find is worth
a share of the whole scan, so the patience now grows with the catalog.

## Left

Sampling long items more often should give the thresholds of a sample nearly three times the size, on this workload. Not built.

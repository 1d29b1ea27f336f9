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

## A sample with weights

The [tallied scan](tally-scan.md) pays twice for the sample's noise: in a threshold that too many items reach, and in the extra depth that keeps its tally safe.
Against brute force, 456 items reached a threshold at 2M, and 542 at 40M, for answers of 200. The sample's own estimates were 383 and 469.

### Which items to favour

The variance of a count is least if an item's chance goes with the root of how often it is among the best. We binned the items by some features, and took each bin's rate from real answers.
These are the sizes of an even sample that would do as well, as multiples, for the mean query.

| Features | 2M | 40M |
|---|---|---|
| Length | 1.5 | 2.2 |
| Length along its list's centroid | 1.9 | 2.3 |
| A soft maximum of its scores against all centroids | 2.0 | 2.6 |
| Its list alone | 1.2 | |
| **The first two together** | 2.1 | 2.9 |
| The length and the soft maximum | 2.1 | 2.8 |

We had guessed that length alone gives nearly 3. The hardest query in a hundred does 15% to 35% worse than with an even sample.

`index build` has no users, so the rates must come from stand-ins. This is the mean estimate at which the margin is met, with rates to the power of 0.7:

| Stand-in | 2M | 40M | Heavy norms | Users unlike the items | No structure |
|---|---|---|---|---|---|
| None: an even sample | 375 | 465 | 375 | 375 | 375 |
| **An item** | 325 | 367 | 237 | 431 | 376 |
| The mean of an item's 16 neighbours | 317 | 347 | 235 | 529 | 376 |
| Real users, which only `publish` has | 306 | 332 | 221 | 362 | 373 |

Items are the simplest, and do the least harm. No item's chance falls under a quarter of the mean, and the weights keep the count right for any catalog.
The other eleven hard cases lay between 357 and 384.

### Each step, against brute force

| Step | Items that reach it, 2M | 40M | Too few, 2M and 40M |
|---|---|---|---|
| 0.5.0, at 2.7 deviations | 456 | 542 | 0.01%, 0.02% |
| Weights | 399 | | 0.01% |
| Scores lose their allowance for rounding, unless copies could need it | 374 | 377 | 0.02%, 0.10% |
| First looks are looser, and patience is earned by weight: more at 2M, and half at 40M | about 352 | about 378 | 0.04%, 0.10% |

- Every score used to be lowered by three deviations of its rounding, since copies all err alike. That let a tenth more items through. Now the goal must be met by the scores as they are, and with 0.6 deviations less if all of them err.
- A query has about 60 finds in place of 20. A heap of them took 39% of the search, so they are now sorted in bursts.
- At 40M the search visits 108 tiles in place of 201, for 2% more items.
- Looks that lose more of the sample saved under a tenth of its rows.
- An estimate from more order statistics was not built. For an exponential tail, 200 of them would cut the deviation only from 0.33 to 0.25, and would assume that tail.

### The forecast of the tally

With weights, second rounds on a dealt index rose from 0.15% to 2.7%. We suspected exclusions, but it was the tally. The forecast took a find's cosine from the sample's own lists, whose centroids
had moved out toward the favoured items. The sample now stores each item's list in the shards, which alone brought that to 0.15%.

We then found the least extra depth at which each query's true best items pass, and fitted forecasts to fail 0.1% of the time at 2M. Each cell has the looks' cost, at 4.5% a depth, and the failures.

| Forecast | 2M | 40M | Small topics | Duplicates |
|---|---|---|---|---|
| Knowing the answer | 1.015 | 1.035 | 1.11 | 1.74 |
| Chances to the power of 0.3, and a rule for copies | 1.067, 0.15% | 1.126, 0.12% | 1.14, 3.6% | 1.88, 5.2% |
| The sum of each hit's share of what the tally bears | 1.061, 0.10% | | 1.16, 0.3% | 1.73, 33% |
| **The mean of that and the worst head's share** | 1.056, 0.09% | 1.140, 0.10% | 1.20, 0 | 1.96, 1.7% |

The margin grows with the sample's standard error, and never falls under 1. With that floor, duplicates took 0.4% second rounds in the scan itself.

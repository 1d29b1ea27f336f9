# Parts of the catalog: recent items, uploads, and lists by an attribute

## The problem

A request for 200 of the newest 1 to 2% of videos cost more than a plain search of all of them: 2.2 to 2.3 times as much at 40M items, in the search alone. Lists go by the vectors, so every tile
held a few recent items. The query planned and masked all 78,000 tiles to find them. A feed's main request had a milder form of this. Its languages pass about half of the catalog, but some of every tile.

Times are CPU µs on crowded Zen 5 cores, with a load of 40 to 100 on 32 of them. **Times that differ by under 20% are noise,** so the counts of work are given too.
The search alone is `scan_lab` on 4 of 64 shards of the 40M feed of seed 11, with the indexes taking turns.

## The invariant

Where an item lies changes only what a search costs. Nothing records which part it is in, and no scan relies on that: masks and peaks go by the values that items have now.
So an answer is right whatever `items set` does to a time or a language, and whatever the filter.

The proof needs no new step. Lists come from attributes and from the sample's own seed, and are cut into strata and dealt as before. No file changes its format either.

## What was built

| Step | Where |
|---|---|
| The newest 32nd of the items get the last lists, and so the last tiles of every group. `--partition-by` gives each common value whole blocks of lists, among the old items and among the recent ones. | `search/build/partition.h` |
| The gateways' sample draws recent items at twice the mean rate, and has them in tiles of their own. | `search/build/weighted_sample.h` |
| A replica knows each tile's highest value of each number. A query whose `min` rules out most of a slice is scanned apart, in the tiles that are left. A change only raises a peak. | `search/filter/tiled/tile_peaks.h`, `search/dealt/narrow_queries.h` |
| Replicas report how many added items have each time, and as many of the sample's newest items stand in for them. | `search/plan/stand_ins.h` |

## What each step gains

A fresh request at 40M. Times are multiples of a plain request on an index without parts, in passes of 128 and of 32.

| Index | Looks | Sieved | Rows | Strict | Time |
|---|---|---|---|---|---|
| No parts | 68,300 | 157,000 | 17,000 | 8% | 2.3, 2.2 |
| Recent lists, and peaks | 2,660 | 17,100 | 4,460 | 15% | 0.35, 0.32 |
| And lists by language | 1,690 | 15,100 | 3,820 | 15% | 0.43, 0.40 |
| Recent lists, once short capped answers stayed loose; other users, and a more crowded machine | 2,670 | 12,000 | 4,060 | 4% | 0.50, 0.31 |

So the goal of 0.3 is not shown. The lists and the peaks were not timed apart. In a profile of the second row, a fifth each went to looks, to strict rounds and to the 690 hits.

| At 40M | Plain: lines read | Plain: time | Main: looks | Main: lines | Main: time |
|---|---|---|---|---|---|
| No parts | 2.06M | 1 | | | |
| Recent lists | 2.11M | 0.91, 0.96 | 76,700 | 4.2M | 4.7, 2.6 |
| And 31 parts by language | 2.68M | 1.10, 1.00; in another run, 1.33 in passes of 128 | 27,200 | 1.8M | 3.3, 2.3 |

Lists by language spare a main request its looks. They leave its 5,400 hits, and the pairs that lead to those, which are then most of its cost.

At 2M items they lose. Each language then has 8 or a few more lists, so residuals are long, and 64 groups bear less. With AVX2 in passes of 16, 19% of main requests were strict in place of 8%,
and they sieved 87,000 pairs in place of 43,000. We had tuned at 40M alone, and made the flag the feed benchmark's default too soon. No size between the two was measured.

Three settings were changed together in one more build. Their effects fall on different counts:

| Setting | Effect | Kept |
|---|---|---|
| The sample is not split by language, only by age | A plain request scores 724 items in place of 885, and plans in 81 µs in place of 130. A main one scores as many. | Yes |
| Recent items are sampled at four times the rate | A fresh request scores 623 in place of 695, but 28% are strict in place of 22%. | No |
| Recent items are not split by language | A fresh request reads twice the lines. | No |

## Dealing

The build's estimate of runs against random dealing prices a plain request, and took runs up to a ratio of 1.1. For the feed the ratio is 1.18 at 2M items, 1.07 at 1M and 0.99 at 500,000, and lists by language take 0.02 to 0.06 off it.
So one build at 2M fell to runs, where every round is strict. An index with attributes now takes runs only under 0.6. That figure is a judgement: no catalog between 0.6 and 0.95 was timed.

## The designs for recent items

| Design | Fresh, times a plain request | Why not |
|---|---|---|
| Recent items in tiles of their own, but in the catalog's lists | 0.9 and 1.4, in a probe | A group has two or three recent items of each list, so lanes are mostly padding. |
| A second index of the recent items | 0.16 and 0.20, in the same probe | It needs files, a flag in frames and a share of the proof of its own, and holds the items twice or makes a plain query two searches. An old item that is given a new time must be moved, or else the flag is wrong. Uploads would still have had no sample. |
| **Lists of their own in the one index** | Above | |

The second index is still cheaper. Ours has 3% of the items where the probe's had just the 1.5% that were asked for. It also scores all 2,048 lists for each query (8% of a fresh request), and rotates it for 128 groups (11%).
Scoring lists on demand, or several tiers of age, might each save a tenth. Neither was built, since fresh requests are now a small share of a feed's CPU.
A filter that reaches past the newest 3% costs what any other filter does.

## Which attribute is the time

A declared `time` comes first. But the feed workload's upload time is an int64, as many real ones are, and a name says nothing. Giving every number a part of its own would cost plain requests about 2% for each.
So without a declared one, the build takes the first number whose values are Unix times, says so, and takes `--recent-by` as a correction. A wrong choice costs those 2%, and gains nothing.

## Uploads: the wrong guess

We took it that uploads would only make a threshold from the sample somewhat too low. But after 45 minutes of the feed's writes, the newest 1.5% of the videos are all uploads. The sample then has no item that passes,
so the query goes with no threshold, and replicas score and send thousands of items. In a cluster at 2M, a fresh request took 271 µs of a replica before the uploads, and 2,028 after them. A plain one took 515.

| Design | Why not |
|---|---|
| Gateways read the item log, and keep a real sample of the uploads | The best thresholds. But every gateway would then read the store, follow changes, and need memory that admission must price. |
| Each replica keeps only its share of the best hits, and its threshold rises | By arithmetic it still scores k (1 + ln(n / k)) of n items to keep k, about 13,000 for a request at 40M. |
| **Stand-ins** | Chosen |

With them the same request took 433 µs in one run, beside a plain one of 571. That run had the uploads but no other writes, and no parts by language. Without stand-ins, uploads alone had given 1,558.

A gateway that has filtered queries asks for the counts every 2 s, in an optional section of a scan. A replica of 0.7.0 ignores it, and such a request then costs what it did.
Stand-ins only guess a threshold, as the sample always does. If uploads score far less than the generation's newest items, or differ in the filter's other attributes, a request has too few hits. After two such rounds it goes without stand-ins.
They cannot show which uploads a user has seen, so a user who has seen most of the best takes a second round. A `min` inside `either` gets none.

## What a probe had found for lists by language

Cutting the catalog's lists into eight language parts cost plain requests 1.4 to 1.6, and lists trained for each language 1.14. So the latter was built.
The gain rests on languages following topics, as they do for 85% of the workload's items. An attribute that is independent of the vectors leaves each part few lists for all topics, and costs plain requests more. That was not measured.

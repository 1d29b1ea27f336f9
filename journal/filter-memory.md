# Filters wait for memory, and their thresholds were too low

[filter-costs.md](filter-costs.md) left three filters over 1.5 times a plain request's CPU at 2M items, seen lists over 3, and caps on few values at up to 8.
Costs are µs a request from profiles of `scan_lab`, in passes of 128 on a crowded Zen 5 with seed 11. A plain request took 310 to 420, so differences under a tenth are noise. Counts are exact.

## The sample's search

It leaves out items that lead their tile by under 1.5 deviations, and gives up after ten tiles without a find. Both were fitted to plain queries.
Under a filter the items sought lead by less, and many tiles have none, so thresholds came out low and the search often ran twice. A selection now says when it hides most of the best items.

| Items scored | Before | Empty tiles skipped | And no least lead | And twice the patience | Four times, not taken |
|---|---|---|---|---|---|
| Four conditions | 674 | 666 | 609 | 567 | 549 |
| 10% by topic | 847 | 845 | 707 | 664 | 646 |
| 1% by topic | 1,110 | 752 | 729 | 652 | 632 |
| Three for each language | 4,980 | 4,980 | 4,097 | 4,076 | 4,055 |
| Seen, favouring the top | 1,323 | 1,323 | 841 | 803 | 783 |

An even seen list gains little by this, and plans 20 µs longer. Going by its share of seen finds gave those back and lost them at the replicas (`experiments/filter_costs/thinned-by-seen-share.patch`).

## Masks and hits

| Step | Before | After |
|---|---|---|
| The bounds of all ranges of a pass are searched side by side. The directory of leading bits was of little use for times and floats. | 27 | 8 |
| Followed creators: a search that finds its line full waits for a second turn (`retry-full-lines.patch`, beside the other) | 254 | 179, and 159 once no store's address depended on a line |
| In its place: a byte for each line says which values went past it, so a search knows all its lines before it reads one | 159 | 124, in a faster minute. In turns the totals were alike, and the loop is simpler. |
| `ScanJob::Add` under a cap stalled on lists of hits that another core had written. It fetches their ends first. | 30 | 19 |
| Seen items' numbers come from the 4 bytes of a place, not its 12 | 100 | 76 |
| Ranks lie digit by digit and are fetched ahead, and two bounds share their loads | 52 to 68 | 54 to 65 |

We had expected the last step to halve the masks' time. Its loop over the digits is near the limit of the loads, and the rest is spread over the steps, the counts and the stores.

These gained nothing that we could measure:

- Huge pages for all of the heap.
- Half the limit up to which a filter's items skip the look. It traded 12,600 pairs for 109,000 lines.
- `kThinning` from a fade of 4 or 10 in place of 7. Lines changed by under 0.1%, because the least shape that a tile's deepest lane allows decides the look.

## Caps on few values

Of the second rounds under three for each language, three in four failed the test of the answer's first few hits. The sample holds the very best items with weights near 1, so a tier's floor could lie at the third of them, and all three had the worst chances.
A floor now lies at least 100 items down. Second rounds fell from 1.6% to 0.3% by language, and from 2.0% to 0.9% by topic, and the cost by 7 to 9%. With seed 5608271 there are still 1.3% and 1.5%, whose causes we did not count.

The planner's constants are at a flat optimum. Nine other settings changed the items scored by −39% to +41%, and none gained over 4% by a price of the counts.
By arithmetic, a floor for each value would gain little: a sample of one in 16 proves a value full only some 60 items down.

## In a cluster

A Bloom filter of 26 KB and a long history together made 1.7% of the requests costly by their size. Those are scanned apart from the others, in slices of one run, so each swept the catalog nearly alone.
Half of what seen and blocked lists add to the size now counts only as memory. In a trial that counted the Bloom filter for less, even lists took 7 to 15% less of the replicas' CPU in three turns, and the others 1 to 14%.

`bench/filters.py` took each kind at the highest rate that it served, once. That could catch plain requests behind a queue of 500 ms, and a filter behind one of 60. It now takes turns, with both under slight overload.

## Costs

Times a plain request of the same build, as medians of seven turns with seed 5608271. The later build also has cheaper strict rounds, which is most of the gain for seen lists.

| Request | Goal | 137d3a02 | 4e385cd3, in turns with it | In another run | A cluster of four cores, in two runs at about dbc7737f and 6db55c7b |
|---|---|---|---|---|---|
| Four conditions | 1.5 | 1.48 | 1.31 | 1.41 | **1.64, 1.55** |
| Followed creators | 1.5 | 1.81 | 1.41 | 1.48 | **1.55, 2.00** |
| 10% by topic | 1.5 | 1.71 | **1.51** | **1.60** | 1.41, **1.65** |
| 1% by topic | 1.5 | 1.63 | 1.23 | 1.25 | |
| Three for each creator | 2 | 1.50 | 1.47 | 1.52 | 1.60, 1.55 |
| Three for each topic | | 5.12 | 5.01 | 5.26 | |
| Three for each language | | 7.69 | 6.28 | 6.75 | |
| Seen, evenly | 3 | 2.89 | 2.39 | 2.75 | **4.34, 3.64** |
| Seen, favouring the top | 3 | 4.08 | **3.47** | **3.39** | **5.73, 5.07** |

That cluster scans plain requests in passes of about 70, and seen lists in passes of 25 to 30. A larger one was not timed.

## Checks

`bench/filters.py --check` ran at 4e385cd3 on 200,000 items, which the build now lays out in runs. For a second run we put indexes from `--dealing random` in its cache.

| Index | Answers, all passed | Partial | Worst recall | Refused as overload | Timed out |
|---|---|---|---|---|---|
| In runs | 133,175 | 33,213 | 1 | 12,686 | 416 |
| At random | 133,370 | 19,837 | 0.995 | 50,393 | 1,167 |

The independent record once saw a strict answer with a cap and two vectors lack its 200th item, which led the next by 1.8e-5 of its score. That keeps the floor, but strict bars should not lose one in 230,000 answers.
In one process, 320,000 such searches with takedowns and exclusions were all exact. They had no added or changed items and no float16. The cause was in the record's judge ([B1720](bugs/B1720-the-judge-made-other-vectors.md)).

## Next

1. A filter by topic leaves few of a tile's lanes, and its looks read twice the lines of a plain one. The shape could go by the deepest eligible lane.
2. Look a long `any_of` up once for all of a replica's shards. They would need one numbering of values that `items set` can extend.
3. A query's tiers each rotate it again and read the masks of the same values, which by the profile is about 4% each.

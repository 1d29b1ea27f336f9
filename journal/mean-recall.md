# What `--mean-recall` costs, and why

## The problem

At 2M items a request under `--mean-recall 0.95` took 270 to 360 µs in a cluster, where 5724c97 took 140 to 230. We suspected costs that every query pays whatever it visits.
That was right for the gateway and wrong for the replicas, where preparing a query and the itinerary were a tenth of the profile. The rest waits for memory.

Counting also showed a fault that no timing had: 2.2% of queries found too few items and went round again, which a p99 cannot bear.

## The roofline

Lines from memory for one query in a pass of 64, after the changes. The codes are estimated from the distinct tiles of a pass.

| | 2M | 40M |
|---|---|---|
| Codes | About 7,000, of 45 tiles | About 50,000, of 490 |
| Rows at 8 bits | 5,400 | 19,000 |
| Rows in float32, and ids | 4,100 | 6,100 |
| At 1.4 ns a line, as on a quiet machine | 23 µs | 105 µs |
| At 7.5 to 13 ns, as on a crowded one | 125 to 215 | 560 to 980 |
| Measured, crowded | 200 to 245 | 1,160 to 1,280 |

So the scan is near the crowded roof. `search_lab` puts it at 26 to 33% of a roof of its own, whose lines stream at 3 to 4 ns. At 2M, a third of the bytes belong to the
450 items that reach the threshold, and no choice of tiles removes those.

## Each change

Each row adds one. Counts are of the reference workload, with 40M scaled from 4 shards. Times are µs on three threads of a crowded Zen 5 machine, as medians of five alternating runs,
and differences under 5% are noise.

| Scan, 2M; 40M | Looks | Rows | In passes of 32 | Of 128 |
|---|---|---|---|---|
| Before | 284; 2,325 | 2,755; 10,112 | 282; 1,546 | 189; 1,145 |
| One typical query's bars for all | 284; 2,325 | 2,646; 9,565 | 270; 1,414 | 181; 1,113 |
| Hard queries visit more tiles | 211; 1,685 | 2,637; 9,315 | 262; 1,271 | 183; 1,042 |
| A tile is judged by all of its items | 155; 1,125 | 2,546; 8,643 | 253; 1,170 | 178; 1,048 |
| The next three, with a sieve that this mode has since dropped | 125; 1,051 | 2,634; 9,394 | 248; 1,165 | 188; 1,087 |

**Halving the looks saved a quarter at best, and at 2M in full passes nothing.** The tiles left out are those that other queries read anyway, and they gave few rows.

| Change | By itself |
|---|---|
| A threshold that allows for misses | Second rounds fall from 2.2% to 0.3% at 2M. It costs 11% more rows. The times above leave second rounds out, so they show only the cost. |
| The fit judges 2.5M items, not 1M | At 2M, recall falls from 0.974 to 0.967 and looks from 152 to 129. At 40M it stays near 0.970, so the fit is still too cautious there. |
| A quarter of the patience in the sample | At 40M, planning in this mode falls by a third or more. The threshold is the 561st score in place of the 536th. |

Planning, in µs, as medians of three. These serve the guaranteed search too.

| | 2M | 40M |
|---|---|---|
| Before | 27 | 139 |
| Ids are looked up only for the finds that last. With takedowns they still are for each. | 24 | 137 |
| Shared bars | 20 | 126 |
| Tiles are sorted as they are wanted, and centroids scored 16 at a time | 19 | 87 |
| With `--mean-recall`, and its lesser patience | 23 | 52 to 85 |

## Which tiles

We recorded each query's level at every tile, and where its true best 200 lay. These are the tiles that a query must visit to hold 97% of them.

| Rule | 2M | 40M |
|---|---|---|
| One level for all queries, which a normal model of cosines says is best | 409 | Twice a fixed share's, on deeper answers |
| A fixed share of the sample's tiles, as before | 240 | 1,780 |
| A level above the query's soft minimum | 199 | 1,475 |
| **The share's level, pulled 25 to 40% of the way to the usual one** | 177 to 183 | 1,340 to 1,390 |
| **The same, with each tile's lag** | 134 | 950 to 970 |

A tile's level is that of its longest item. But a run's first tile has a few very long items, and its last may be nearly empty. The lag corrects for both.
Both rules change what a fitted share means, so they apply only to generations whose manifest has `usual_end_level`. Only the reference workload was used to choose the constants.

## What failed

| Tried | Result |
|---|---|
| Shorter looks, by pricing a row at a half or a quarter | Level at 2M; 3 and 6% worse at 40M |
| Bars that miss twice as often | Level at 2M. At 40M the fit doubles the tiles, and it is 21% worse. |
| Fetching a sparse tile's rows before the look, so that memory is never idle | 3%, which is within the noise |
| Fetching item numbers with the rows | Nothing |

## In a cluster

2M items, 64 × 3 in four processes and one gateway, on 32 crowded cores that also had other work. Both clusters were up, and took 80,000 requests/s in turns, three times for 3 s.
That is past both peaks, so the figures include the cost of refusing.

| | Answered a second | Of those, within 40 ms | CPU µs for each answer |
|---|---|---|---|
| 5724c97, whose own search has a mean recall near 0.999 | 29,000 to 32,000 | 11,000 to 15,000 | 720 to 740 |
| Now | 49,000 to 50,000 | 32,000 to 35,000 | 390 to 400 |

At 50,000/s the present cluster answered everything, with a p99 of 22 ms, and 5724c97 refused 30%. The checker found a mean recall of 0.962 to 0.964.
5724c97 was three to five times dearer here than in the figures at the top, so the machine's state matters more than any change above. We did not run 9a81d4b beside them,
so this does not say how much of the gain is the search's.

## What is left

Fewer items between the threshold and the 200th score, which takes a larger sample. Lists that are finer than 4,096 at 40M, so that a pass reads fewer tiles.
In a crowded gateway, switching threads was a quarter of the profile.

## Probing with half the memory (dbe737d)

This entry was written later, from the commit and its author's note. The runs behind the figures are lost.

Probes had read two planes of each item's code. They now read only the high bits, which lie beside each strip's lengths and places.
Loose queries are rotated in float32, and again in float64 only where a coordinate lies near the edge of a step.
That brought `--mean-recall` at 40M items up to its target against 0.5.0. At 2M items it fell from 0.99 to 0.87 of that release's speed, and we did not find out why.

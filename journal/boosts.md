# Boosts inside the search

## The problem

A feed wants fresh and good videos a little higher. A client could only ask for a longer list and score it again. That has no guarantee: an item with a low product and a high boost is in no list of any length that the client can afford.

The invariant: **an answer has the best eligible items by product plus boost, with the chance of a bad answer that a plain request has. No bound that rules an item out depends on the values that a shard happens to hold.**
The second sentence matters because `items set` can raise one value far above all others, at any time, on some copies before others.

## Options

| Design | For | Against |
|---|---|---|
| Score a longer list again | Trivial | No guarantee. Not built. |
| The boost as a further dimension | Nothing new in the scan | A weight or an origin changes with each request, and `items set` would have to code the item again. Not built. |
| One scan, with the threshold lowered by the highest boost | Simple | One outlier makes every request a full scan. It remains as the plan of one band, which is chosen where it is the cheapest. |
| A threshold for each tile, from its highest values | No further looks | An item's chance would depend on its neighbours, which the seed deals, so the proof fails. And 512 random items nearly always include a high value. Not built. |
| Bands as separate queries of the gateway | Replicas unchanged | Each band is coded, sent and merged again, and a replica could not cut its hits at the whole score. Not built. |
| **Bands that a replica makes of one query** | Each band is an ordinary masked scan, so kernels and bars are as they were | Each band over all tiles pays for its own looks |

A band has a bound b, a mask of the items whose boost exceeds the last band's bound, and the threshold T − b. The last band has no threshold to speak of, and its mask is usually empty.
That is where a raised value lands: it costs one exact score, and the other items pay nothing. The tiles' highest values rule out most tiles before a mask is made. [The proof](../docs/search-proof.md#boosts) has the rest.

The gateway chooses the bounds by a small dynamic program over a model of cost (`plan/boost_model`). The model takes products and boosts to be independent. If they are not, time is lost and nothing else, since the threshold comes from the sample's whole scores.

## What a boost costs

The aim was at most 1.5 times the request without it, for a mild boost. **It is met for one boost at 40M items, barely so for freshness, and missed at 2M and for two boosts.**

The figures are the CPU of planning, scan and merge over that of the same requests without boosts. They are of `scan_lab` with AVX2 and passes of 32, as the median of three alternating turns on a crowded Zen 5. The 40M figures are of 4 shards, scaled up, and leave the merge out.
`experiments/boosts/cost.py` repeats them. A weight of 0.1 is mild here: it is about the gap between the scores of rank r and 5r. No running cluster was timed.

| Boost | Feed request, 40M | Feed request, 2M | Plain 200, 2M |
|---|---|---|---|
| Quality, 0.1 | 1.23 | 1.54 | 1.40 |
| Freshness, 0.1, half-life of a day | 1.51 | 1.53 | 1.71 |
| Freshness, 0.1, of a week | 1.49 | 1.76 | 1.79 |
| Quality and freshness | 2.09 | 2.29 | 2.91 |
| Quality, 0.5 | 1.67 | 1.97 | 2.19 |
| Against length | 1.39 | 1.72 | 1.47 |
| For length, which has a long tail | 1.98 | 1.94 | 2.72 |

A later run at 2M, with the bolder bars of long answers, gave feed requests 1.58, 1.54, 1.56, 1.84, 1.95, 1.51 and 1.64, in the table's order.

The gateway's planning alone takes 2.5 to 4 times as long, since it searches the sample once without boosts and once for each band.

## How it got there

| Step | Quality, 40M | A day, 40M | Quality, 2M |
|---|---|---|---|
| The first model | 1.65 | 1.61 | 2.87 |
| Less room for risen values, bands priced by the tiles that they visit, lazy masks, and the forecast below | 1.23 | 1.46 | 3.39 |
| A normal tail in place of an exponential one | 1.23 | 1.51 | 1.54 |

The changes of the second row were not timed one by one.

- **The forecast.** Most items have less boost than their band's bound, so their scan's threshold is lower than it need be, and they are lost less often. The forecast of chances first ignored that, and asked for 2.3 steps of extra depth. It now asks for 0.3.
- **A wrong guess.** At 2M a request made 43,649 exact scores where a plain one made 5,132. The fit of the tail was blamed, and fitting it again from the round's own finds changed nothing.
  The cause was its shape. For the twentieth of queries that a Bloom filter sends deep, an exponential tail said that every item reached every band's threshold. Bands then seemed to gain nothing, and the plan was one band without a threshold. A normal tail brought the count to 8,638.
- **Copies of a filter.** One drawn request never got an answer: eight sources with boosts, under a filter with a list of 1,109 creators. It took 400 ms of the replicas, and 34 without its boosts.
  Each band of each vector had its own copy of the list. Look-ups were kept by a list's address, so the copies pushed each other out. Equal lists now count as one, and the request takes 50 to 70 ms.
- **Conditions, over and over.** Another had 14 vectors, four boosts with long conditions, and a count of 2,000 under a cap of one for each creator. The gateway worked each sampled item's boost out again for every vector and band.
  It now remembers a conditional boost for the request, which took its CPU from 540 to 143 ms.

## What stands in the way

A band whose items lie in all tiles needs its own rotations and looks, which cost at least 0.4 of a scan however few items it has. One band instead pays for the slack between an item's boost and the bound. So a boost that is spread over the catalog costs at least the lesser of the two.
Only the newest 3% of items lie apart, so only a band of those is cheap. Two boosts are worse than their product, because a band's mask is "either is over its level", and its bound is the sum of both levels.

Two things might gain more, and were not tried: a layout that keeps high values together, as `--recent-by` does for one attribute, and a mask of the sum itself.

## Known limits

- Where the sample lacks the attribute, or its values have mostly changed, answers are right and costly.
- A negative weight gets no help from the tiles, which know their highest values and not their lowest.
- That request with 14 vectors still takes 670 ms of CPU on 100,000 items, and 250 without its boosts. On crowded cores it can miss its deadline, and so fail `tools/all_fields.py`. Replicas too work a hit's boost out for each vector.
- With a zero vector and many equal boosts, all items of that boost are scored.

## Choices in the interface

- `origin` without `half_life`, and `half_life` without `attribute`, are refused. Either would otherwise be ignored.
- Boosts travel in a section that a replica must understand. One of 0.7.0 drops such a frame, and so never answers as if there were no boost.
- An item whose boosted value cannot be read in the generation's type is left out, as a filter would leave it out.
- Each boost is held within ±1e37, so that a score is always a finite float.

# A ladder of loose thresholds

[cheaper-planning.md](cheaper-planning.md) and [bolder-bars.md](bolder-bars.md) have since changed the flights, the rungs and the forecast.

## The problem

A feed asks for 1,000 items with a filter, a cap and a seen list. In 0.7.0 the seen list made four in five such requests strict, and 3% went round twice. [A probe](feed-probe.md) at 40M priced the request at 4.5 and 5.1 plain ones in passes of 32 and 128.
Without the seen list it cost 1.8 and 2.1. Three rules stood in the way:

- A loose round's threshold had to ignore exclusions, since they may hold earlier answers and so know of the seed.
- Its head, which is the ranking down to the answer's last, had to end at 2,300. The median head is about 2,100 at 40M, and 2,400 at 2M.
- A capped value had three spares for excluded hits, which most requests exceed.

Planning also searched the sample twice or more, and took 1,400 µs where a plain request takes 130.

## Options

| Option | Outcome |
|---|---|
| Tally only the eligible hits | Unsound. Paging removes the found items and leaves the lost ones. |
| Markov's bound with looser strict bars | Even at an unsound 1e-8 it saved under a tenth (the probe). |
| 256 groups | Bears heads twice as long, but a plain request costs 1.2 to 1.3 (the probe). |
| 24 thresholds, each 1% under the last, from the plain one | The probe's. It is sound, and cost 2.3 and 3.0. It needs one search for the top and one to choose, and its forecast gave 2.1% second rounds. It also assumes a positive threshold. |
| A fixed grid of all thresholds | One search, but hundreds of rungs would share the risk. Not built. |
| **Three searches of fixed depths, with ten rungs each** | The exclusions pick the search too. The right one is guessed from the list's length, and the mean is 1.2 searches at 40M and 1.6 at 2M. |

Since a rung is a share of one search's finds, its extra depth can be forecast from those very finds, and still knows nothing of exclusions. The number of rungs matters little: the tally falls steeply with the length of the head.

## The forecast

The older forecast was a table fitted to 11 fatal losses. For 51 we compute the tally itself. The exact one is too slow to try at several depths, but a Poisson count for each group bounds it, and then the groups' losses are independent.
That takes a few microseconds, and is within a factor of two from 50 fatal losses on. It also serves as the certificate's first try.

`experiments/ladder/` plays the real gateway against each query's true best items, with chances computed as a replica would. It has 1,216 requests at 40M, and 4,096 at 2M. These were tuned on. On 3,400 other requests at 2M, the real scan sent 0.35% round again, and on the tuned ones 0.32%.

| Share of the rung's finds, and their factor | Mean extra depth, 40M | Failed tallies | 2M | Failed tallies |
|---|---|---|---|---|
| 1.0, 1.1 | 4.2 | 0 | | |
| 0.9, 1.1 | 2.4 | 0.16% | 3.5 | 0.29% |
| **0.8, 1.25**, with the cap's rule below | 2.1 | 0.08% | 3.3 | 0.20% |
| 0.75, 1.2 | 1.3 | 0.25% | 2.4 | 1.15% |

| Margin of the threshold, in deviations | Hits at 40M | Too few | Hits at 2M | Too few |
|---|---|---|---|---|
| 2.5 or 2.7 | 3,385 | 0.08% | 4,037 | 0 |
| **2** | 3,237 | 0.25% | 3,821 | 0.10% |
| 1.5 or 1.4 | 3,093 | 0.74% | 3,646 | 0.64% |

So 3% of requests stay strict at 40M and 8% at 2M, and 0.3 to 0.4% go round again. Half as many hits again as the head holds reach the threshold. That is mostly the noise of about 130 eligible finds.
Dropping the allowance for rounding saved 8% of the hits, but tripled the second rounds. A search four times as patient saved under 1%.

## What the tally cannot bear

The table states no chance under 3.7e-7, so one group of 128 fails for all of its items 5e-5 of the time. The head must then be so short that one group seldom holds f of it: about 0.6 G f items, whatever the extra depth.
That is 3,900 for a count of 1,000 from 128 groups, and half as many from 64. Users who have seen 20,000 of their best therefore stay strict, and gain nothing here.

At 2M strict bars matter less than we had guessed. With AVX2, making 35% of the requests strict in place of 8% cost 1.09 times as much, and dropping all extra depth gained nothing that we could measure. The time there goes into the hits: 23,000 rows are tested for a request.

## Counts of 200 and 400

| Requests of `main` with another count | Strict, 40M | 2M | Second rounds, 40M | 2M |
|---|---|---|---|---|
| 400, on the ladder | 36% | 34% | 0.3% | 1.0% |
| 200 | about 85% | 93% | about 0.2% | 0.4% |

**Counts up to 200 can have no ladder.** They share their rounds, and a count of 1 is promised a mean recall of 0.95. One loose round uses 0.049 of that, and a choice among several would add their means. Their heads of 550 are too long anyway.

Requests for fresh videos have heads of about 240, and lost for another reason: a value ran out of spares, or the threshold had no room. So where the sample shows that a cap skips little, the plain round now ranks all that it skips, and asks for more.

| Fresh requests at 2M | Strict | Second rounds |
|---|---|---|
| Spares | 19% | 1.8% |
| All that the cap skips | 19% | 0 |
| The same for 1.15, **1.3** and 1.5 times the count, as `kRoomForExclusions` | 10%, 5%, 2% | 0 |
| And up to a depth of 2.2 in place of 1.6 | 3.6% | 0 |

We first tried that on fresh requests alone. On `main` with a count of 200 it sent 16% round again, since the extra depth's forecast does not see exclusions. The choice between loose and strict may see them, and now forecasts the tally too, once the sample has met three of them.

## Planning and merging

| Step, at 40M | Gain |
|---|---|
| One search in place of two or more | See the totals below |
| Less patience for a deep search | At half, 244 tiles in place of 365, for 1% more hits |
| Ranges over mostly distinct values read only their leading digits in the sample | The masks' time about halves |
| A table for the cap's values that is sized by the hits | 7% of the profile becomes 2%. The hash map had kept the size of the thread's deepest request. |
| The filter's mask is made once a round, and skips tiles that no item can pass | Not measured alone |

The leading digits were first used for any range. But `likes ≥ 1` would then hide the few values that have most items, and lower the threshold twentyfold.

Masks only for the visited tiles were not built: they are made eight tiles at a time, and the visits are scattered.

A hit still takes 22 bytes, so a request gets about 70 kB back. The tally needs the seen hits, and sending a list of 750 ids to 16 replicas would cost more than they do. A hashed value for the cap could collide, and give a wrong answer.

## A gap that a second reader found

A strict round's length halves with each round, because each may meet other shards. It used to halve when a round was settled. But a source's replies can be dropped or wait, so the seed could choose which round got the full length. It now halves with each round of the request.

## Totals

`bench/scan/run` against 0.7.0, on three cores of a crowded Zen 5, in three alternated turns of 384 queries. Under 1% of the time was stolen, but turns differ by a fifth. These include what lists for recent items, compact attributes and smaller rows had gained by then.
At 40M four shards were scanned, so second rounds are not counted. Costs are multiples of that release's plain request, with the worst turn in brackets.

| Requests of `main` | Replicas, 0.7.0 | With the ladder | Strict | Planning, µs |
|---|---|---|---|---|
| 40M, passes of 32 | 4.7 | 2.2 (2.3) | 80% → 3% | 1,320 → 760 |
| 40M, passes of 128 | 6.8 | 3.9 (4.3) | 84% → 3% | 1,300 → 810 |
| 2M with AVX2, passes of 32 | 5.9 | 4.5 (4.8) | 82% → 7% | 600 → 380 |

A merge of 16 simulated replies takes about 140 µs at 40M.

Against brute force at 2M, the worst recall of 7,496 answers to `main` was 0.999, and 1,400 to `fresh` were exact. On planted catalogs of copies with 60 seeds, 3,600 pages each excluded the real earlier ones. 883 were on the ladder, and none lacked more than 5 of its 400 or 600 items.
With the tally and the extra depth switched off, two of the three catalogs broke the floor within 15 seeds.

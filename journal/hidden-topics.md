# Small topics, and the answers nearest the floor

> The calibrated search, with its focus and boost, is gone: [search.md](../docs/concepts/search.md) has what replaced it.
> The last commit with the code, and with any experiment named here without a commit, is 5724c97.

## The problem

Broad users miss items at random, as the estimate expects. The rare bad answers are different. Of the 12 worst in 200,000
at 2M items, nearly all were for a user of one small topic, and nearly all of their misses were that topic's **strays**: items
that lie in some other topic's list, 3.3 to 6 deviations deep. At 40M the share of queries fell only threefold with each two more
misses, where at 2M it falls over tenfold, and one answer in 16,000 broke the floor after calibration.

The generator's labels showed why. A topic counts as lost here if most of its items are strays.

| Clustering | Strays | Lost topics |
|---|---|---|
| 8M items | 11% | 27 of 8,000 |
| 40M items | 24% | 3,276 of 40,000 |
| The worst-fitting 15% compared with every centroid, once in each stage | 21% | 2,930 |
| The same in every pass of the first stage | 18% | 1,505 |
| **Those points also clustered on their own, twice** | 21% | 1,328 |
| And a last pass in a nearly whitened metric | 15% | 306 |

We had guessed that comparing a point with only 4,096 near centroids was the cause. It is a small part. A topic that no
early split finds is spread over hundreds of lists, an item or two in each, where no later split can find it. Once the points
that do have a topic are set aside, it stands out: two rounds took the first stage from 12,000 lost topics to 794.

At an equal cost, of 40,000 queries in the simulator of [lengths.md](lengths.md):

| Clustering | Missing 5 or more | 7 or more | Worst |
|---|---|---|---|
| Misfits compared with every centroid | 12 | 6 | 15 |
| **And clustered on their own** | 8 | 2 | 8 |
| And the whitened pass | 16 | 3 | 8 |

The whitened pass brings strays home, but they widen their lists by as much as that gains.

## Focus

Such users can be told in advance: their best items are expected to fill their lists. So they get more depth, and the others do
not. At 2M items, 200,000 queries and a depth of 3.5:

| More depth for | Scanned | 5 or more | 7 or more | Worst |
|---|---|---|---|---|
| Hits in lists under one deviation from the threshold, up to 0.35 more | 2.7% | 70 | 5 | 11 |
| The mean share of a hit's list that is hit, from 0.12 to 0.45, up to 1 more | 2.8% | 51 | 4 | 11 |
| The same from 0 to 0.5 | 3.0% | 49 | 4 | 9 |
| **From 0.08 to 0.3** (0.07 in the product) | 3.2% | 42 | 2 | 7 |
| That, up to 1.6 more | 4.2% | 31 | 0 | 6 |

We first made 1 the least focus, though a sample of 10,000 would seldom ask for it. It costs a quarter more scanning, and it was too
little. A benchmark on a fresh seed (50417, built with AVX2, commit 932fb1c) got a recall of 0.945: one user in 200,000 missed 11 strays of one topic,
which lay up to four together in other lists. On that index:

| Depth, focus | Scanned | Replicas, µs with AVX2 | Worst of 200,000 |
|---|---|---|---|
| 3.7, 1 | 3.6% | 119 | 11 |
| 4.0, 1 | 5.0% | 143 | 6 |
| **3.7, 1.5** | 4.5% | 135 | 6 |
| 3.7, 2 | 5.8% | 157 | 5 |

With [mixed lists split](mixed-lists.md), the worst of 2,000,000 queries on ten indexes missed 7 even at a focus of 1. But that cannot show that
an event so rare is gone, so the least focus is now 1.5, at about 7% of a request's CPU. From there calibration raises the depth or the focus, whichever removes more near misses for its cost.

## One unlucky query

In a rollout at 160,000 requests/s, latency broke *after* the cutover, and the profile showed a third more scanning. One of the new
generation's 6,000 harder queries missed 8, and went on missing 8 until the depth had gone from 3.5 to 4.1. Was that generation
really the riskier? We drew 300,000 harder queries for each (2M items, seed 231022), at a depth of 3.6:

| | Missing 5 or more | 8 or more | Worst | Scanned, as calibrated |
|---|---|---|---|---|
| Generation 1, whose sample had no such query | 185 | 8 | 9 | 3.5% |
| Generation 2 | 170 | 1 | 8 | 6.5% |

It was not. Simply forgiving one query would weaken the test on data that does have a heavy tail. So a second draw decides, by the
strict rule. If such queries come 0.1, 1 or 3 times in a draw, effort now rises with a chance of 1%, 50% or 94%, where it was
10%, 63% and 95% (calculated). Generation 2 then scanned 3.4%, and the worst of 200,000 users missed 6.

## Not taken

A stricter check after the merge, with 5 or 3 hits at the edge in place of 8, sent 0.4 to 2% of queries round again, and
at 40M the worst answer still missed 14 where it had missed 17. Strays lie too deep to show at the edge.

More settling passes, and more lists in the first stage, changed nothing at 2M or made it worse.

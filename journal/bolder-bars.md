# Bolder bars for long answers

## The problem

On a slice of the fleet, replicas were the bottleneck by far, and looks took 43% of their scan. So what the plan asks for matters more than what planning costs.

We changed the header of real requests, and counted the scan's work for `main` at 40M, with AVX2 and without the strict requests:

| Change | Lines | Pairs | Rows |
|---|---|---|---|
| 4 more depths | +13% | +29% | +36% |
| A threshold 2% lower | +5.5% | +13% | +20% |
| No extra depth at all, in place of a mean of 2.3 | −8.5% | −28% | −36% |

Then we took each request's true head, and found the least extra depth at which it passes. Nine in ten needed none, and three in four would have passed with their last item right on the threshold.
The table had been fitted to answers of 200, which bear 10 losses. An answer of 1,000 bears 50, and had no way to use that. Only 1% of its hits need a cosine over 0.47, where most looks are taken.

## Options

| Option | Outcome |
|---|---|
| A negative extra depth | At high cosines an item would be lost for certain. The tally must imagine 51 such items, and always fails. |
| A second table for long answers | It needs another kind of crowd in the scan, and a flag in the request. Not built. |
| One looser table, with a look's chances times four | 14% fewer lines before any extra depth. But short answers would need extra depth to make up, and get looser bars than today wherever they scan most. |
| **The same bars, some depths further down the table, and bolder ones above** | Short answers ask for that much extra depth, and get what they had. No request, reply or kernel changes. |

The bolder bars lose at most 0.15 in a look and 0.03 in the sieve. The table comes from the same 100 million draws, which gave the old one again byte for byte. An index stores its table, so an older one keeps its bars, and its usual extra depth is 0.

Most hits lie at low cosines, where the sieve has most of their chance. So it pays to move the looks further than the sieve. The score is 2.7 ns a line, 20 a pair and 25 a row, by the slice's profile. These are counts of 384 requests on one shard, without the strict ones.

| Depths for looks and sieve | Lines | Pairs | Rows | Score | Failed tallies | A plain request's score |
|---|---|---|---|---|---|---|
| None | 3,837,000 | 112,900 | 34,100 | 1 | 0.33% | 1 |
| 4, 0 | 3,553,000 | 95,600 | 36,600 | 0.92 | 0.46% | 1.02 |
| 6, 0 | 3,428,000 | 88,800 | 37,800 | 0.89 | 0.52% | 1.03 |
| 6, 2 | 3,481,000 | 91,400 | 34,800 | 0.90 | 0.52% | 1.03 |
| 6, 6, with a forecast a little more cautious | 3,638,000 | 100,600 | 31,300 | 0.94 | 0.72% | |
| 8, 3 | 3,415,000 | 87,500 | 34,900 | 0.88 | 0.78% | 1.05 |
| 10, 2 | 3,340,000 | 83,800 | 38,100 | 0.86 | 0.78% | |

We took 6 and 3. A plain request pays for the sieve's three further depths in rows, and for the tiles that 6 more depths bring into reach. A limit of 0.25 or 0.3 on a look's chance gained nothing.

One program took turns with both tables, on 1,000 other requests, in passes of 32 with AVX2. These include the strict requests.

| New over old | Lines | Pairs | Rows | Replicas' time |
|---|---|---|---|---|
| `main`, 40M | 0.92 | 0.85 | 0.97 | 0.95 in one run of four turns, and 1.00 in a more crowded one |
| `main`, 2M | 0.95 | 0.88 | 0.99 | 0.95 |
| Plain, 40M | 1.02 | 1.00 | 1.40 | 1.01 |
| Plain, 2M | 1.00 | 0.97 | 1.20 | 1.01 |

So the time falls by less than the counts on this Zen 5, where turns differ by a tenth. It was not measured alone on a Zen 3. Planning takes 25 to 35 µs more, since the forecast now tries several depths for every request.

## Checks

`experiments/ladder_check` ran as in [checking-the-ladder.md](checking-the-ladder.md), with the new table, rungs and merge.

| Catalog | Seeds | Answers | Accepted on a rung | Under the floor | Lost items over stated chances |
|---|---|---|---|---|---|
| `planted`, 128 groups | 128 | 28,401 | 6,926 | 0 | 0.16 |
| `topics`, 64 groups, AVX2 | 129 | 28,588 | 7,863 | 0 | 0.15 |
| `copies`, with no extra depth | 459 | | | | 0.41 ± 0.02 |

No item's stated chance was over the round's worst, or differed between seeds. One request had at most 22 different loose rounds. Of 58,422 forced bad answers, the program flagged two heads as over the rung's limit, by 2% and 7%.
It judges by the gateway's upper bounds. `bounds.py` gave their true tallies as 8.7e-9 and 3.6e-9, against a limit of 1e-8. Whoever wrote the change also ran these checks.

## The forecast

The tally now binds for nearly every request, so the forecast must allow for an answer that ends close to the threshold. With 6 and 3:

| Share of the rung's finds, and their factor | Extra depth, 40M | Failed tallies | 2M | Failed tallies |
|---|---|---|---|---|
| 0.92, 0.97 | 4.6 | 0.59% | 4.9 | 1.03% |
| **0.92, 1.03** | 5.2 | 0.26% | 5.4 | 0.39% |
| 0.96, 0.96 | 5.2 | 0.33% | 5.6 | 0.49% |
| 1, 0.9 | 5.3 | 0.26% | 5.9 | 0.49% |

A long answer without exclusions now has the same forecast, for as many hits as its count. For 1,000 items at 2M it takes 1.6 extra depths, where a short one takes 6.9, and none of 2,560 such requests for 400 or 1,000 went round again.

The imagined items used to get the worst chance of any item that *needs* the extra depth or more. But an item that reaches the threshold is that many depths above its bars, so they now get the worst chance of such a pair.

A strict round cost as much as 22 to 24 extra depths at the same threshold: 45 ms against 26, 34, 40 and 48 ms for 1, 13, 23 and 30 depths of the old table. So a long answer turns strict beyond 24 more than the usual, in place of 32.

## What is left, and what stands in the way

Strict requests are 3% of `main` at 40M, and took 16% of the replicas' time. Strict bars explain a factor of 1.8, and the depth of their answers the rest.

| Idea | Why not |
|---|---|
| More draws, for a lower least chance | From 10 to 100 million, strict requests fell from 7.3% to 3.1%, since two failing groups no longer mattered. Beyond that one group rules, and by arithmetic ten times as many draws bear a head 9% longer. |
| A forecast that gets bolder as the head gets longer | 2.4% strict in place of 3.1%, and 3% less work by a model. But 0.7% to 2% of tallies failed. |
| Four times the risk for each rung | 3% less work by that model. Weighting the rungs by their use could give a fifth of that. |
| 256 groups | The probe read 16% more lines in mixed tiles, which is about what it would save |

**Users who have seen nearly all of their best gain nothing here.** With 20,000 seen and a count of 200, at 2M with AVX2, the replicas took 0.98 of 0.7.0's speed. Their head is over 128 times 11 items long, so one failing group would be fatal.
Every item then needs a chance near 1e-10, and that is a strict round. The proof must count the seen items, because paging removes just the ones that were found.

For the same reason 31% of requests for 400 items with a feed's seen list stay strict at 40M. Requests for what is like four videos are seldom strict, since little of that has been seen. Each read as many lines as 3.2 requests of `main`.

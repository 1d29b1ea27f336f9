# How far to probe, and how to know that it was enough

> Calibrated probing is gone: [search.md](../docs/concepts/search.md) has what replaced it.
> The last commit with the code, and with any experiment named here without a commit, is 5724c97.

## The problem

An answer may miss 10 of its 200 items, and that must hold for every one of billions of answers, on data
that we have not seen. A sample of 10,000 histories cannot show a one-in-a-million miss.

## The estimate

A list's scores are taken as Gaussian, around the centroid's score. The gateway solves for the score
that a little more than 200 items should reach, and probes the lists within some number of standard
deviations of it: the depth. Models of a list's spread, in a NumPy prototype (2M items, 4,000 queries):

| Spread | Scanned at depth 4.1 | Mean misses | Worst |
|---|---|---|---|
| One number a list | 2.93% | 0.69 | 34 |
| One for each dimension, which doubles planning | 3.00% | 0.66 | 35 |
| That, plus the spread along the centroid | 3.03% | 0.68 | 35 |

The richer models gain nothing on the reference workload. We kept two numbers, for the head and the
tail of the dimensions, because of a hard case: new items that vary where the old ones do not. With one
number, 44% of that traffic needed a second round and the worst query missed 10. With two, and the
other changes of the same commit, it is 2% and 6.

A fixed depth beat a budget of expected misses on the mean (2.9% scanned against 4.4%, both for 0.7
misses), and we nearly dropped the budget. On the tail it is the other way round, since a broad query has
many lists just beyond the cut. Of 60,000 queries:

| Rule | Scanned | Missing 7 or more | Missing over 10 |
|---|---|---|---|
| Depth 4.1, budget 4 | 3.7% | 288 | 20 |
| Depth 3.8, budget 1 | 3.5% | 113 | 1 |

So both apply, and one setting moves both.

## The check after the merge

The estimate can be wrong for one query, so each answer is checked against what came back:

- Fewer than 200 eligible items above the threshold: ask for more.
- More than 8 of the 200 came from the deepest 0.6 standard deviations of lists: go deeper. Each such
  band holds several times fewer hits than the one before, so this counts misses with no model.
- More than 8 tie for the last place within rounding error: score in float32.

A second round starts afresh. Keeping the first round's hits would save work in 1 to 2% of queries, and
would need de-duplication and a record of what each shard had been asked.

Counting hits is a weak test when the model is off by a factor of three: some queries pass it by luck.
So the gateway also watches how often first rounds fail, and raises the effort for everyone within a few
hundred queries. The live audit is the third line.

## Calibration

What each depth gives on 200,000 queries that calibration had not seen (2M items):

| Depth | Scanned | Missing 3+ | 5+ | 7+ | 9+ | Worst |
|---|---|---|---|---|---|---|
| 3.9 | 4.2% | 2,831 | 132 | 13 | 1 | 10 |
| 4.1 | 4.9% | 1,050 | 39 | 2 | 0 | 8 |
| 4.3 | 5.9% | 422 | 13 | 0 | 0 | 6 |

The share falls ten to thirty times with each two misses. A sample cannot see 11 misses, but it can see
5. Calibration asks that at most 0.1% of the sample miss 5, and 0.3% of harder queries made from it, that
none miss over 7, and then goes one step deeper. Extending the table puts a broken floor at about one
answer in ten million. That is an extrapolation, and the docs say so.

Our first calibration only asked that the worst of the sample be good. It passed the reference workload
and failed on heavy-tailed lengths in the first 10,000 live requests.

## A trend in the tail

The hard case with an unseen trend later came down to 0.96, with every check passing. Its queries lie
mostly in the tail of the dimensions, so the first sieve dropped their best items, and nothing counts what
that sieve drops. The sieve's margin now grows with the query's share in the tail. The worst of 10,000
became 0.97 and the first percentile 0.985, from 0.975. The case with queries unlike the items pays for
it: its scan went from about 460 to 600 µs.

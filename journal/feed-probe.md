# Why did a feed's request cost five plain ones?

This is the study from which the work of 0.8.0 on feeds began. It is of 0.7.0 (481b4d8b), on a crowded Emerald Rapids, where differences under 10% are noise. Its code is in `experiments/feed_probe/`.
[The ladder](ladder.md) and [parts of the catalog](parts-of-the-catalog.md) tell what was then built.

## The problem

The fast path served only requests that no feed sends. We scanned 4 of 64 shards of 40M items for 512 users. Their filters passed a quarter of the catalog, and their seen lists held 59% of their best 200.
Costs are replicas' CPU as a multiple of a plain request's, which was 7,800 µs in passes of 32 and 4,300 in passes of 128.

| Each row adds | 32 | 128 | Strict | Planning, µs |
|---|---|---|---|---|
| Plain | 1 | 1 | | 130 |
| A count of 1,000 | 1.1 | 1.2 | | 240 |
| A filter | 1.4 | 1.7 | | 540 |
| A seen list | 4.3 | 4.6 | 85% | 1,100 |
| A cap | 4.5 | 5.1 | 81% | 1,400 |
| In place of those, 200 fresh items | 1.3 | 1.6 | 16% | 690 |

So the seen list was the cause, because it made rounds strict. Masks took 1% of the time.

## Options

| Option | 32 | 128 | Outcome |
|---|---|---|---|
| A fixed ladder of loose thresholds, with its 2.1% second rounds | 2.3 | 3.0 | Built, in another form |
| Every round loose, which is unsound | 1.8 | 2.3 to 2.6 | The most that any ladder could give |
| Lists for each language, alone | 2.9 | 3.3 | |
| The same with the ladder | 1.9 | 2.4 | Built, as `--partition-by`. Plain requests cost 1.15. |
| The catalog's own lists cut by language, with the ladder | 2.4 | 2.7 | Lost. Plain requests cost 1.4 to 1.6. |
| For fresh requests: recent items in tiles of their own | 0.9 | 1.4 | Lost |
| For those: a second index of the 600,000 recent items | 0.16 | 0.20 | Lost to lists of their own in the one index |

The second rounds in these are partly arithmetic. The prototypes lost 5 of 74,175 hits against brute force.

These gained little:

- More groups. 128 already bear the tally of 94% of the long heads, and 256 cost plain requests 1.2 to 1.3.
- Faster strict sweeps. Free ones would gain 1.37, and the matrix unit gave 1.18 in passes of 128 and nothing in passes of 32.
- Dropping seen items on the replicas. That spared 18% of the exact scores and no measurable time.
- The exact threshold, known in advance, gained 2 to 10%. Sieving more pairs singly lost up to 20%.

## What a running cluster added

One replica with all 40M items and nine attributes ran on 16 cores, in overload.

| Traffic | Answers a second | Replica's ms an answer | Gateway's |
|---|---|---|---|
| Plain | 1,500 to 2,000 | 4.5 to 5.6 | 0.4 to 0.6 |
| A feed's | 190 to 340 | 29 to 44 | 2.2 to 3.2 |
| Only its fresh requests | 700 | 19 | 1.3 |

**The search alone had misled us about masks.** Here, making them took about 30% of the replica ([masks](masks.md)). It also refused work while its threads were 60% busy ([queueing-target](queueing-target.md)).
And a seen list put a request among the costly ones in every queue. On four replica cores at 1M items, the feed held 760 requests a second, and 1,400 without that class, where plain ones held 7,600 ([usual-work](usual-work.md)).

## A real tower

A transformer of two layers and width 128 took 1.7 to 2.7 ms a user in a gateway, for 50 to 200 views. `--batch-users` gained nothing.
At 125 views, ONNX Runtime alone took 1.84 ms. Computing the last layer only for the last view gave the same vector in 1.33, and the limit of float32 products is 0.87. **That pruning was not built,** and our benchmarks still use a small tower.

# Which shard gets which list

> The index whose lists this deals out is gone: [search.md](../docs/concepts/search.md) has what replaced it.
> The last commit with the code, and with any experiment named here without a commit, is 5724c97.

## The problem

A request at 2M items probes a few hundred lists, and they are alike. Where they lie decides how many
shards are asked, how evenly the shards work, and what a user loses when a shard is missing. No layout
is best at all three.

| Layout | What it is |
|---|---|
| Dealt (kept) | Whole lists, with similar lists on different shards |
| Split 64 ways | Every list is spread over all shards, which all get the same request |
| Split 4 ways | Lists are dealt to 16 groups of 4 shards, and spread within the group |
| Runs of 16, or 128 | That many similar lists stay together on one shard |

## Method

`experiments/dealing`, at commit 842eba3 and for the index of that time, takes one built index, moves its lists, and runs the product's own planner, scan
and merger on each layout:

```sh
./dev build dealing_lab
build/bin/dealing_lab EXPORT INDEX --depth 4 --surplus 1.2 --repeats 4
```

There are 64 shards, batches of 1,000, no exclusions and no network. Every scan starts with cold caches.
In the trend, 80% of users have watched only the 40 most watched videos. A shard's work is counted in
items scanned, and an even share is 1.56%. A loss is the part of a user's full answer that lies on one
shard, over every pair of a user and a shard.

The machine (Zen 5, 6 of its 32 cores) was shared and busy. Counts repeat exactly. Times moved by up to
40% between runs, so smaller differences in them mean little.

## 2M items

The reference workload, 5,000 queries. Times and CPU shares are the range of four runs.

| | Dealt | Split 64 | Split 4 | Runs of 16 | Runs of 128 |
|---|---|---|---|---|---|
| Shards asked, over all rounds | 52 | 64 | 61 | 36 | 25 |
| KB a request, both ways | 21.7 | 209 | 32.9 | 17.8 | 14.9 |
| Gateway µs | 22–24 | 19–26 | 18–26 | 21–25 | 19–24 |
| Replica µs | 82–90 | 694–840 | 106–127 | 84–96 | 81–100 |
| Bytes an item, with padding | 264 | 1,082 | 288 | 264 | 264 |
| Busiest shard | 1.8% | 1.6% | 1.6% | 2.1% | 3.6% |
| Busiest shard in the trend | 2.4% | 1.6% | 1.8% | 4.3% | 8.7% |
| The same, by CPU time | 4.6–7.5% | 2.1–2.7% | 2.7–2.8% | 5.6–8.1% | 11–19% |
| A lost shard takes, on average | 1.56% | 1.56% | 1.56% | 1.56% | 1.56% |
| At the 99th percentile | 24% | 3.5% | 11% | 34% | 44% |
| At worst | 100% | 6% | 28.5% | 100% | 100% |
| Users who lose over half | 0.07% | 0 | 0 | 0.4% | 0.8% |

The shares by CPU time include noise: the split over 64 is even, and still reads 2.1 to 2.7%.

With shard 0 really left out, CPU and bytes fell slightly in every layout. Recall over the other shards
was 0.998 on average and 0.975 at worst (one run, which did not include the split over 4).

## 40M items

One run of 2,000 queries, with 107,000 lists. The depth, 4.4, was set by us and not calibrated.

| | Dealt | Split 64 | Split 4 | Runs of 16 | Runs of 128 |
|---|---|---|---|---|---|
| Shards asked | 62 | 65 | 64 | 58 | 54 |
| KB a request | 80 | 3,672 | 252 | 79 | 77 |
| Gateway µs | 357 | 349 | 357 | 348 | 313 |
| Replica µs | 1,158 | 12,834 | 1,611 | 1,128 | 1,078 |
| Busiest shard, normal and in the trend | 1.6, 1.7% | 1.6, 1.6% | 1.6, 1.6% | 1.6, 1.7% | 2.1, 2.7% |
| Loss at the 99th percentile, and at worst | 20, 94% | 3.5, 6% | 10.5, 26% | 26, 100% | 33.5, 100% |

Most of the bytes are now probes, which runs do not save and each split copies.

## Hard cases

200,000 items, one run of 3,000 queries each. Catalogs this small have too few lists for long runs, so
the last column is one run for each shard: 18, 110 and 21 lists. A cell holds replica µs, KB a request,
the busiest shard in the trend, and the worst loss.

| | Dealt | Split 64 | Split 4 | Runs |
|---|---|---|---|---|
| No structure | 317, 30, 1.7%, 9.5% | 3,719, 614, 1.6%, 7% | 431, 58, 1.6%, 8% | 311, 30, 1.6%, 13.5% |
| Heavy-tailed lengths | 95, 30, 2.4%, 34% | 1,994, 579, 1.7%, 6.5% | 248, 56, 1.8%, 11% | 118, 27, 10.2%, 78.5% |
| Duplicates | 275, 15, 7.2%, 100% | 497, 93, 1.6%, 9% | 311, 46, 4.0%, 100% | 286, 10, 11.4%, 100% |

With heavy-tailed lengths, runs of 15 already put 4.8% of normal traffic on one shard. With a shard left
out, no layout's worst recall over the others was under 0.975.

## The choice

Lists stay dealt.

- **Splitting** has the best balance and the mildest loss, at 8 to 11 times the replica CPU and 10 to 46
  times the bytes on the reference workload. A list of 240 items leaves each shard 4, in a block of 16,
  and each shard repeats the work of every probe.
- **Runs** save 18 to 31% of the bytes at 2M and at most 3% at 40M, and no CPU that we could tell from
  noise. The cluster is as fast as its busiest shard, and in a trend at 2M that one scans 1.8 to 3.7
  times as much. Asking fewer shards saves no frames under load, when each wave reaches all of them.

The price is the partial answer. It keeps the floor over the shards that answered, but for one user in
1,500 more than half of the full answer is gone. If that ever matters more than CPU, split 4 ways: about
40% more replica CPU cuts the worst loss to under a third, except among duplicates.

## Wrong guesses

- We took dealing to make a lost shard cost each user about 1/64. That is only the mean. A focused user's
  best 200 can lie in one list.
- We took dealing to spread a trend evenly. It spreads the scanning, but by CPU time the busiest shard
  at 2M has 3 to 5 times an even share. The likely cause is that the hits, which cost most, lie in few
  lists. The one run at 40M did not show it.
- Earlier single runs had the gateway at 28 µs dealt, and at 25 and 24 µs with runs. Four runs in turn
  do not show that gap. In this program the layout that runs first tended to read high.

## Not measured

No layout but the dealt one ran on a cluster, so the network's CPU for the extra bytes is not counted.
The splits used the product's lists and blocks. Fewer, longer lists would suit them better, at the cost
of more scanning.

# One index for the generation, planned at the gateway

> The index described here, with its routing table and lists by direction, is gone: [search.md](../docs/concepts/search.md) has what replaced it.
> The last commit with the code, and with any experiment named here without a commit, is 5724c97.

## The problem

200,000 requests/s on 64 shards are 12.8M shard searches a second. With an index of its own on each
shard, the coarse search and the top-k work are done 64 times. Faiss 1.15, on the reference workload
at 2M items in batches of 250, showed what that costs, and a second problem (single short runs):

| Design | µs a request | Mean recall | Worst |
|---|---|---|---|
| 64 × HNSW32 | 5,209 | 0.998 | 0.895 |
| 64 × IVF256 with 4-bit PQ and re-scoring | 905 | 0.972 | 0.575 |
| 64 × full scan of 4-bit PQ | 2,260 | 0.998 | 0.970 |
| One IVF4096, 48 probes | 194 | 0.956 | 0.525 |
| The same, 1,024 probes | 917 | 0.999 | 0.940 |

A fixed effort that gives a mean of 0.95 leaves some users half their list. Our floor is for each
response, so the effort has to follow the query.

## The choice

All items are clustered into lists once. The gateway scores the centroids, estimates the 200th score,
and sends that threshold and a list of probes to each shard. Shards only scan, and together return
about 330 items. [probing.md](probing.md) covers the estimate, [scan.md](scan.md) the shard's side, and
[dealing.md](dealing.md) which shard gets which list.

## Clustering decides the worst case

We expected the number of lists to matter most. What matters most is whether a small topic is hidden
inside a list of other topics: the centroid then says nothing about it, and a user of that topic loses
dozens of items at once. A NumPy prototype (2M items, 8,192 lists, 4,000 queries, the true threshold,
probing to 4.1 standard deviations) showed it:

| k-means metric | Scanned | Mean misses of 200 | Worst |
|---|---|---|---|
| Weighted by the queries' covariance | 2.1% | 10.0 | 164 |
| Half that weighting | 2.3% | 2.4 | 75 |
| Plain | 2.9% | 0.69 | 34 |
| Plain, 32,768 lists | 2.3% | 0.52 | 12 |
| Half whitened | 4.1% | 0.45 | 12 |

Weighting by the queries was our first guess, and it is the worst: it cuts along the few wide
directions and ignores the many narrow ones that tell topics apart. Whitening finds the topics and
wastes its cuts inside large ones. So the build does both, in turn:

1. Whitened and at unit length, it grows the lists by splitting those that gain most. A list that
   holds two topics gains several times more from a cut than one that holds noise.
2. In the plain metric it goes on to the final count, which cuts up the large topics.

Variations, with the real search at 2M items and 30,000 queries, all at one depth:

| Build | Scanned | Queries missing 5 or more | Worst |
|---|---|---|---|
| As above, 8,200 lists | 3.7% | 48 | 6 |
| 8 settling passes, not 2 | 3.7% | 38 | 7 |
| First stage to 30% of the lists, not 50% | 3.6% | 41 | 12 |
| Second stage weighted (variances to the power 1.5) | 3.5% | 1,423 | 35 |
| Second stage partly whitened (power 0.6) | 5.4% | 9 | 7 |
| 12,300 lists | 3.4% | 42 | 7 |
| 4,900 lists | 4.4% | 99 | 13 |
| 5,300 lists, first stage to 80% (a later build, one step deeper) | 5.3% | 32 | 8 |

More lists save less scanning than they add planning. The first stage needs a list for about every 500
items, whatever the total, which is how the 40M build is set.

Each point is compared only with the 4,096 centroids nearest to its own, so a pass is linear in the
catalog. The passes run on the 8-bit scan kernel. A library k-means in float32 would need minutes at 40M
for each pass.

## What broke on other data

- **Heavy-tailed lengths** broke the floor: 0.945 for one response in 10,000, with 15% scanned. Long
  items of many topics had gathered in the same lists. Clustering now follows direction first, and each
  cluster is cut into bands of length. That scans 3.4%, and the worst of 20,000 is 0.97.
- **Near copies** are found or missed together: one query in 20,000 missed nine items where no
  other missed three. Groups of
  five or more now get a list of their own, and the worst of 20,000 misses two.
- **Outlying items** get lists of their own when they lie twice as far out as the median. At 1.5 times,
  the reference workload grew 5,000 tiny lists, and planning cost 43 µs in place of 28.

## Not built

Planning scores every centroid, so it grows with the number of lists: 12.7 times from 2M to 40M items.
A second routing level was worked through on paper. Groups of lists hide topics just as mixed lists do,
so a safe margin would still open a quarter of the groups for a focused user and most for a broad one.
Second assignments (SOAR) were not tried either. They would need care when a shard is missing.

## 40M items

The share scanned does not fall with the catalog, as we had hoped. It rises. At 40M items (107,000 lists)
calibration chose depth 5.2, which scans 11.4% and costs 2,500 µs a request, against 4.5% and 110 µs at 2M.
At depth 4.4 it is 6.6%, but 11 of 20,000 queries then miss seven or more.

We guessed that the second stage pulls items out of their topics when twenty times as many topics compete
for them, and made its metric nearer to the whitened one (power 0.35). The tail did get lighter, and the
depth fell to 4.7. But the lists were wider, and it scanned 18.9% for 4,200 µs. We took it out again. Each
try takes eight minutes of 32 cores. [lengths.md](lengths.md) and [hidden-topics.md](hidden-topics.md) have what
did help, and [choosing-lists.md](choosing-lists.md) why the gateway no longer lists the probes.

# A recall floor that does not depend on the data

Signatures were last in 3368a36. [rotated-codes.md](rotated-codes.md) has what replaced them.

## The problem

The search of 5724c97 scanned the lists within some standard deviations of a threshold, and `publish` calibrated how many. With
default settings it broke the floor:

| Data | Answers under 0.95 | Worst |
|---|---|---|
| 2M items, users who have just watched a trending sound | 155 of 30,000 | 0.880 |
| 2M items, ordinary traffic | 1 of 18,000 | 0.945 |
| A two-tower model on public logs | 11 of 220,000 | 0.915 or more |
| Fans of one creator, where a video is topic plus creator | 193 of 500 | 0.840 |

The cause is a trait that cuts across lists. Its items lie one or two to a list, 5 to 10 deviations out, and a user who watched
several points straight at them. Calibration sees only its sample, the check after the merge only what was scanned, and the audit
raised effort five times without effect. We had mended three such breaks before, each with a rule for its generator. Any depth
short of everything has a catalog that beats it, so the misses had to stop depending on the data.

## Options

All of them code an item's residual with randomness of our own, and set a bar that a true hit fails with a known chance.

| Option | For | Against |
|---|---|---|
| **Look-ups.** Rotate, code in 7-bit steps, and add up table entries with byte shuffles. | 32 bytes an item. Noise falls exponentially with the steps. | The bar depends on each item's coding error and on the tables' rounding. AVX2 and NEON need a second, 4-bit code. |
| **Signatures.** Store 2,048 sign bits, and let the query pick the few hundred that say most about it. | The miss chance is an exact binomial tail in any dimension. Only AND and XOR, so one kernel. No tables. A filter is one more mask. | 256 bytes an item, all read once for each batch. |
| **Groups**, with either. Deal items to independent randomness, so that copies do not fail together. | Allows a chance of 3e-5 at 64 groups and 4e-4 at 128, in place of 5e-8 | Each group needs its own tiles, so lists get that much coarser. The query is prepared once for each. |
| Several hashed copies of each item, with the query probing a few cells of each | Sublinear | On paper 13 to 33% is still scanned at 40M, for 8 to 15 times the memory traffic. Not built. |

A prototype of look-ups existed. We built signatures, and compared the rest in a model (`experiments/look_model`) that counts
columns, steps and surviving rows for real scores. It prices a column at 0.5 ns, a step at 2.3, a row at 3.5 and a whole tile at 8 bits at 190.
The threshold is the 520th score. Figures are µs a query.

| Layout | 1,024 signs | 2,048 | 4,096 | Look-ups |
|---|---|---|---|---|
| 2M, one group, 244 lists | 257 | **228** | 208 | 211 |
| 2M, 64 groups, 8 lists | 297 | 273 | 257 | 279 |
| 40M, one group, 2,000 lists | 3,169 | **2,795** | 2,564 | 2,876 |
| 40M, 64 groups, 40 lists | 3,170 | 2,871 | 2,692 | 3,281 |
| 40M, 128 groups, the same lists | 2,692 | 2,471 | 2,359 | 2,960 |

The rows with groups leave out 200 to 400 µs of preparing the query for each. With all 32 cores busy, real times are about 1.7 times the model's.
On one busy machine the look-up prototype took 361 µs at 2M, given each query's true 260th score and not counting centroids. Signatures took 400 to 500, with
thresholds of their own near the 500th score, which by the model costs a fifth more.

## The choice

Signatures, 2,048 of them, in one group. On AVX-512 they cost about what look-ups do, and they win on proof, portability and size of code. Groups
buy nothing once their coarser lists are counted. One group also means that the guarantee needs nothing of the layout, so shards of the old
format need only be regrouped in memory, and a lost shard changes no bound. That regrouping first differed between processors, which lost items when a shard was split between its copies.
An independent check found it, in 119 of 600 answers, and such shards now stay whole.

Two smaller choices followed.

- **An item is unlucky if any of the ten looks would lose it.** That costs a factor of ten in the chance, and 5% of the time (measured by widening it
  tenfold: 364 against 384 in the scan's counted cost). In return the threshold, the look and the number of rounds may be chosen in any way.
- **Signatures are computed at load**, at about 3.5 µs an item. Files hold only ids, rows and runs, the map fitted at publish needs no rebuild, and
  nothing is read from disk later. The price is memory: 930 bytes an item, where 5724c97 had 285 and left the rows on disk, unverified.

## Wrong guesses

- **We expected signatures to be four times faster than look-ups**, from instruction counts: two columns a cycle. A column takes 0.6 ns from the second-level
  cache with no arithmetic at all, and 0.75 to 0.95 with it. Eleven variants of the loop (shallower adders, packed offsets, a delayed carry, two tiles at once)
  were all within 20% of the first, and none was clearly better.
- **Our first model had a bug that favoured signatures.** For long looks its weights underflowed to zero, so nothing ever passed. It promised 5,000 surviving rows a query, and the
  real scan had 37,000. We had already chosen by then. The table above is from the mended model, and the sweep of [scan-costs.md](scan-costs.md) recovered most of the loss.
- We took the needed cosine for about 0.6 everywhere. It runs from 0.3 to over 1, and users with broad tastes, whose 500th score is under 0.48, make most of the cost.
- The independent check found the claim false as first worded, where float32 cannot order the items at all. The docs now say that such items count as tied.
- **The model priced arithmetic alone.** In a cluster, reading 256 bytes an item for each batch, and sending 512 bytes of picks to each replica, turned out to set the limits. See [guaranteed-speed.md](guaranteed-speed.md).

`--mean-recall` and `--exact` are the same engine. See [scan-costs.md](scan-costs.md), and [thresholds.md](thresholds.md) for the gateway's half.

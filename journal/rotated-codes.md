# A guaranteed scan that reads 32 bytes an item

## The problem

With [signatures](recall-guarantee.md), last in 3368a36, a pass read 330 bytes an item and each query carried 512 bytes of picks. So only deep batches were
cheap: at 40M items a query took twice as long in a pass of 64 as in one of 256.

## The codes

A prototype compared these, given each query's 400th score, on a shared Zen 4 machine. Figures are µs a query.

| Queries in a pass | 2M, 64 | 2M, 256 | 40M, 64 | 40M, 256 |
|---|---|---|---|---|
| Signatures, with thresholds of their own | 1,021 | 545 | 15,750 | 7,220 |
| 7-bit look-ups | 468 | 435 | 5,570 | 4,980 |
| **2-bit codes after one rotation** | 421 | 313 | 4,490 | 3,520 |
| The same, in 256 groups with rotations of their own | no gain | no gain | 3,600 | 2,820 |

Shorter signatures saved an eighth at best, sign bits on two rotations cost a tenth more, and independent axes 31 to 70% more. Groups need items dealt at
random, so another index format, and bars that depend on the shards that are lost. We did not build them.

## The bars

The prototype simulated its bars with 2e9 draws: 85 core-minutes for one dimension and one set of looks.

**Importance sampling failed.** We drew the item from a tilted density, with exact weights, and the query plainly. With 20,000 draws, several looks got no
estimate within 10%. A rare query, with one large coordinate or an unusually flat top, makes most of the chance, and an estimate that misses such a mode looks precise and is too low.

So the bars are **conditional on the query**, which a replica knows. That removes the query's variance, and pays for the slack of a closed form. The least shortfall with a chance of 4.5e-8, at 128 dimensions:

| Look's ranks | Cosine | Simulated | The same, with its margin for sampling | Chernoff given the query, mean | With the normal sum's exact tail |
|---|---|---|---|---|---|
| 8, 2, 0 | 0.88 | 4.15 | 4.35 | 3.85 | 3.71 |
| 15, 5, 0 | 0.73 | 13.55 | 13.96 | 13.75 | 13.31 |
| 24, 10, 2 | 0.58 | 35.03 | 35.70 | 35.99 | 34.97 |
| 32, 18, 4 | 0.51 | 61.09 | 61.90 | 62.64 | 61.21 |
| 40, 30, 8 | 0.45 | 102.74 | 103.61 | 107.88 | 105.70 |

The product adds a bound on the tilted sum's peak, which lies between the last two columns. The last row loses by counting an edge that the query does not exceed
as never reached, so the longest looks now read fewer low bits. There is no table, nothing statistical, and any dimension or chance works. Float32 may order close picks either way, since the bound holds for any picks.

A further round could have kept its first look, but two processors may round a level differently. It takes bars for a 120th of the chance instead, which cover all 12 looks.

**Queries stay float32.** At 16 bits a score can move by about 3e-5 of |user| × |item|, where a tie is 1e-5 of the score. Near copies, or a large common part, then break the floor whatever the seed. A query takes 524 bytes.

## What it costs

`search_lab`, gateway and replicas together, in µs a query. Each is the median of three runs, alternating with 3368a36, on a shared Zen 4 machine whose speed moved by a third.
The reference workload ran on seven cores, and 40M is 4 of its 64 shards, scaled.

| | 3368a36 | Now | Times less | Wanted |
|---|---|---|---|---|
| 2M, 64 a pass | 908 | 573 | 1.6 | 2 |
| 2M, 256 | 548 | 386 | 1.4 | 1.5 |
| 40M, 64 | 13,540 | 5,889 | 2.3 | 3 |
| 40M, 256 | 6,666 | 4,833 | 1.4 | 1.8 |
| 2M, 256, held to AVX2, on one core | 789 | 580 | 1.4 | over 1 |
| 200,000 items of 64, 384 and 1,024 dimensions, on one core | 138, 350, 708 | 103, 240, 568 | 1.2 to 1.5 | 0.87 |
| The 13 other hard cases, likewise | 112 to 286 | 100 to 219 | 0.99 to 1.4 | 0.87 |

**The first four miss their targets.** Those came from the prototype, alone on a core and with a better threshold. At our threshold and on seven cores it took 668 and 503 µs at 2M,
where the product then took 724 and 527. At 40M a query takes 64,000 looks of 54 lines, 240,000 rows and 1,400 sweeps.

| Change | Result at 2M |
|---|---|
| No sweeps | 768 µs in place of 549 at 64 a pass, and 631 in place of 377 at 256 |
| Sweeps at twice the price | 581 and 410 |
| A sample of a 16th in place of a 32nd | 584 float32 scores in place of 697, and a tenth less time, for 7 µs at the gateway. At 40M the sample is at its limit already. |
| The sample searched three times as patiently, or with no allowance for rounding | 657 and 658 scores. The first costs 60 µs at 40M, and the second sends copies round again. |
| A tile's look chosen for at most class 8 | A tenth fewer rows |
| Fetches paced by the work, and 32-bit parts for listing | Nothing clear at 2M, and a tenth less at 40M |

`--mean-recall 0.95` takes 96 µs at 2M in passes of 1,024, and about 910 at 40M in passes of 256. Its mean is 0.974 at 2M, so the fit is still too cautious. A bound of 0.15, 0.5 or 1.5 on the bars cost 142 to 173 µs in an earlier run,
and at 2 the fit left no tile out.

On the same catalog and cores, minutes earlier, Faiss took 1,581 µs for a worst recall of 0.95 and 226 for that mean, and ScaNN 1,627 and 234. The guaranteed scan took 362 in passes of 1,024.

## How it was tested

| Link | How | Result |
|---|---|---|
| The formula | A second working, by a search and by sums over a grid | Equal but for rounding up |
| The chance itself | Multilevel splitting on the sphere, with no formula, for each look at one level, at 128 and 384 dimensions | All under 4.5e-8 |
| Real rotations | 300 seeds against random vectors, at a wide chance, in 3 to 130 dimensions | Within 4.5 standard errors |
| Catalogs built to hurt | At a wide chance, against what its bars lose in a simulation | Within it |
| Planted bugs | 24, in `plant_bugs.py` | The tests caught 22 at first. A shared seed and a missing allowance for float32 needed new ones. |
| Whole searches | `outcomes.py`: 11,089,000 answers, 1,008,000 of them at 2M items | No item missed, and at most 0.1% of a row's queries took a second round |

At 2M items, fans of a creator, a series or a sound took 860 to 1,370 µs there, most of it in sweeps. No Arm machine or emulator has run these kernels.

## Wrong guesses

- **A look's bars covered 16 classes above one level.** The first tile of a run is far wider, and its long items all passed: 123,000 rows a query. Then the longest look's 32 levels lay too low: 60,000.
- **Thresholds in small catalogs were very poor**, and a threshold that rose during the scan had hidden it. The sample's search assumed that its best items lead by 2.5 deviations. It now checks that, and searches again.
- **GCC 14** turned the sum of the bars' terms into a scalar loop, at 14 µs a query, and spilled a sweep's queries, which cost half as much again.

## Left

Groups, and a sample weighted toward the items that top most lists, are the two levers that remain for 40M.

# A second test from the cache, and what bounds the scan

## The problem

At 40M items a query of [rotated codes](rotated-codes.md) took 62,000 looks of 53 lines, and read 290,000 rows of 128 bytes besides 700 sweeps of 512. With all cores busy, the time that memory needs for those was
within a quarter of the time measured. So we took memory for the limit, and wanted 1.3 times less CPU, or 2 if we could.

**We got 1.2.** Five in six of the rows outside sweeps are gone, and it turned out that instructions had been the limit nearly as much.

## Method

`search_lab` now works as a replica does: all threads scan for one batch, which came in frames of eight. Old and new take turns of under a second (`--prompted`), and a gain is the median of the turns' ratios.
The machine is a Zen 5 guest at 2.9 GHz on a shared host. It has two states, for minutes at a time. When quiet, a core runs about 11 of the kernels' instructions a nanosecond, and when crowded about 6.5.
Most figures here are crowded. The data is the reference workload with seed 5, and 40M is scaled from 4 or 16 of its 64 shards.

## The sieve

Three fifths of the rows came from the 4% of visits that need a cosine under 0.46, but every visit left one or two. A look reads a fifth of a tile's codes, and all of them are in the cache by then. So the items
that pass get a second test, on all 256 bits. Given the item, its error is one coordinate of a random direction, so the bound is a closed form with little slack ([the proof](../docs/search-proof.md)).

Counted in NumPy on real residuals, before any code was written. Each is the rows that a query would still need, with no sweeps:

| Second test | 40M | 2M |
|---|---|---|
| None, with each sweep as 512 | 650,000 | 165,000 |
| 2 bits, and each item's own fit | 15,500 | 4,800 |
| 3 bits | 2,400 | 1,500 |

A third bit would add half to every pass's memory, so we kept two, and 2 bytes an item for the fit. Allowing for rounding, and the visits that take no look, bring the first figure to about 35,000.

The codes lie a bit to a line, and the test wants them an item to 32 bytes. A second copy would double what a pass reads. So each tile is transposed in the cache once a pass, in about 3,100 instructions, if it has 40 pairs or more.
A pair then takes 16 instructions, where a row took 12 and a trip to memory. Neither the stored format nor the frame changed.

## What each change gained

Times less CPU than the row above, on eight cores. The first row also pays about 2% for the smaller chance that [paging](paging.md) needs. Gains under 1.03 are near the noise.

| Change | 40M, 64 a pass | 40M, 128 | 2M, 64 | 2M, 128 |
|---|---|---|---|---|
| The sieve, with a sweep charged for its memory | 1.03 to 1.10 | 1.00 to 1.03 | 1.02, with the next | 1.01, with the next |
| One queue for listing a tile's pairs, and each look's bars found during the look before | 1.04 | 1.05 | | |
| Two finer looks, a tighter bar, and pairs priced apart from rows (quiet) | 1.06 | 1.03 | 1.08 | 1.04 |
| Both bits of a pick read together | 1.06 on the looks alone, with the tile in the cache | | | |
| A contender's number fetched ahead, GFNI for the transposition, and fetches spread over the sieve | 1.01 | 1.04 | 1.03 | 1.01 |
| Codes fetched into the first cache, not the second | 1.03 | 1.02 | 1.01 | 1.00 |
| Rows and codes fetched side by side | 1.02 | 1.01 | 1.01 | 1.00 |
| A sweep priced a quarter lower | | 0.99 | 0.99 | 1.03 |
| **All, against 9a81d4b, on 32 cores: median and worst of five** | **1.21, 1.19** | **1.21, 1.16** | **1.21, 1.15** | **1.12, 1.11** |

At 256 a pass the gains are 1.16 and 1.07. Held to AVX2, they are 1.04 to 1.09 at 40M and 0.99 to 1.09 at 2M. **Small catalogs got up to 6% dearer**, which is a few µs: at 200,000 items most visits are sweeps, and preparing a query
now takes longer. That was measured on 17 hard cases and dimensions, and eight of them again after the last change.

**The tighter bar.** The released bound covered all cosines from a level's up to 1, where an item equals the query and misses every edge that the query does. That wasted the low bits of the weaker picks. Now a level's bound reaches only to its look's last level, which
keeps the old rule, and the bar is the looser of the two. That costs a query nothing, since both were worked out already. By a model it gains only below a cosine of 0.48, and 3% of the whole. The same model found no better table of looks among about 150.

## How it was tested

| Link | How | Result |
|---|---|---|
| The sieve's kernel | Against its formula in float64, in 3 to 1,500 dimensions, on every x86 target | It passes all that the formula does |
| Its chance | The margin against the exact tail, and 60 real rotations at a chance of 0.1 | Under the chance and over half of it; within 4 standard errors |
| The tighter bar | Importance sampling at every sixth level above a bar's own, also for a query whose coordinates lie just inside the outer edge | All under the chance |
| The proof | Followed line by line by someone who had not written it | Right, but for [short pages](paging.md) |
| Whole searches | `outcomes.py`: 11,089,000 answers, 1,008,000 of them at 2M items | No item missed |

Those whole searches ran in passes of 1,024, where many tiles are swept and so not sieved. In passes of 64, 8,192 queries at 2M items missed nothing against the exact search. `plant_bugs.py` has three new bugs, but was not run again.
No Arm machine or emulator has run these kernels.

## What failed

| Tried | Result |
|---|---|
| Tiles of 1,024 items, so that a pick serves two lines | 13% faster in a bare loop, and 3% slower in the scan |
| Two or four picks to a load; a line as a memory operand; two chains of adders; picks ordered by bank | Nothing when crowded, where a line takes 0.55 to 0.6 ns in a bare loop however it is written |
| Fetching codes a third as fast, two tiles ahead, or in a burst after the looks | Nothing, 4% worse, and 10% worse. Not fetching them at all is 45% worse. |
| Touching each page of the codes or the rows first, to overlap the misses of the TLB | Nothing |
| A pair priced at 4 to 8 lines | Flat from 4 to 6, and worse above |
| The sample searched three times as patiently, or with safer bars | 1% fewer pairs, for twice the gateway's time. Better thresholds need a better sample. |
| Each run centred on its own mean | 1.3% by a count, and under 1% in the scan. Not kept. |
| A centroid for each tile | 10% by a count, before eight times the centroids' products and the loss of the order by length. Not built. |
| The sieve under `--mean-recall` | 4 to 8% dearer. Those looks are stricter than it is. |

## Wrong guesses

- **That memory was the limit.** With every code in the cache, the scan with the sieve was only 9 to 13% faster. The old scan ran about 25 million instructions a query and waited for rows. The new one runs about as many, and waits less.
- **That the chance is a large lever.** Ten times the chance of a miss saves 5%.
- **That the compiler would fold flags for free.** A counter that tracked its waiting carries in an array of flags took four minutes to compile for the portable target. It now counts them in templates.

## The distance left

`search_lab` times a long look on a tile in the cache, and memory streamed by all threads. Its roofline is the longer of the looks' lines and the bytes at those speeds. **The scan is at 30% of it at 64 a pass and 37% at 128**, and at 23% at 2M.
That roof counts nothing but the lines. Where a query's 5.4 ms go at 40M and 128 a pass, by a profile and by running each tile's looks twice:

| | ms |
|---|---|
| The looks' lines, at the roof | 1.9 |
| Bars, masks and listing, about 60 instructions a visit | 0.6 |
| The looks' waits, mostly for codes | 0.8 |
| The sieve's pairs, and transposing | 0.9 and 0.3 |
| Rows, sweeps and float32 | 0.6 |
| Centroids, and preparing the query on 16 replicas | 0.3 |

With no wait at all, this design would gain perhaps 1.2 more. Twice the speed needs fewer lines. What is left for that, none of it built:

| Lever | Estimate |
|---|---|
| A threshold at the 200th score, from a larger or a weighted sample | Up to a fifth, and a part of it is within reach |
| A bar rounded up or down by lot, since one step changes the chance by a factor of 2 to 50 | 4% |
| Independent rotations, for a chance near 1e-3 | 1.4 times, with a new format and a query prepared for each rotation |

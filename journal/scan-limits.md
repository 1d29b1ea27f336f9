# What binds the tallied scan, and small passes

[scan-figures.md](scan-figures.md) left the scan at about half of its floor, with a list of leads. A real cluster at 40M items then showed passes of only 16 to 100 queries, where the fixed cost of a pass rules.
Unless it says otherwise, all of this is from four cores of a busy Zen 5 machine.

## Measuring a hundredth

Six copies of one program, in 21 alternated turns, seemed to gain between 0.96 and 1.32 on each other. One process that switched between turns still strayed by 3%.
`experiments/scan_race/race.h` lets each slice, of about 300 µs, take a variant at random. Two equal variants then differ by 0.5% or less. The gains below are from that, and leave out preparing.

## A look costs its loads

The guess was that looks wait for memory. In passes of 128 they do not: a second look at the same tile took 1,497 ns against 1,668. The next guess was the number of instructions, and was wrong too.
A loop that only loads 28 picked lines takes 11.2 ns, and a whole look of that length 12.4. Lines in different sets of the cache take 8.8, so a set seems to serve its latest line faster. A tile has 16 KB, and cannot use that.

**So with AVX-512 the looks are at nine tenths of what their loads allow, and only fewer lines would help.** With AVX2 they take 31 ns, and their 276 vector operations 29.

| Change to the kernels, in passes of 128 | 40M | 2M | Kept |
|---|---|---|---|
| A line as an operand of both operations: a seventh fewer instructions, more loads | 0.97 | 0.99 | No |
| A counter's digits straight from a lane's depth, and no sums of addresses | 1.03 | 1.01 | Yes |
| Four picks to a load | 1.00 to 1.01 | 1.01 | Yes |
| Two queries' looks interleaved | 0.96 | 0.97 | No |
| 128 pairs share the sieve's loads | 1.02 | 1.02 | Yes |
| With AVX2, all pairs sieved from the items' own codes | 0.90 | | Under 56 pairs, which gains 1.07 in passes of 24 |
| Shapes for 3 depths more, or less | 0.98, 1.00 | 1.00 | No |

## Fewer lines

At 40M, 85% of the lanes that are looked at need a cosine over 0.57, and one hit in 200 does. Bars there are already at the cap of 0.03. These are counts for a query, after the forecast's extra depth.
A pair takes as long as 11 lines, and all else about 2,900,000.

| Table | Lines | Pairs | Rows | Gain by those prices |
|---|---|---|---|---|
| As it is | 2,078,000 | 71,300 | 6,500 | |
| `kShapeLag` of 30 | 1,965,000 | 83,700 | 6,600 | 1.00 |
| A cap of 0.1 | 1,913,000 | 67,400 | 6,500 | 1.04 |
| And four times the chance below the cap | 1,835,000 | 61,000 | 6,900 | 1.06 |
| Seven times the chance, with the old cap | 2,070,000 | 67,200 | 7,200 | 1.00 |
| A sieve that loses four to six times as much | 2,144,000 | 76,000 | 5,100 | 1.00 |

A cap over 0.049 needs a new proof for counts under 200, so none was taken. The table is within a few percent of the best of its kind, and **three times 0.5.0 is out of reach of this design**.

## Small passes

A look fetched a fixed number of the next tile's lines, which sufficed from 45 queries up. A smaller crowd asked for the rest just before it needed them, and its looks took three times as long as on a tile in the cache.

| Change, at 40M | Passes of 12 | 24 | 128 |
|---|---|---|---|
| The rest in four bursts between the kernels | 1.04 | 1.22 | 1.00 |
| Twice as many fetches in a small crowd's looks | 1.13 | 1.30 | |
| **Both** | 1.16 | 1.33 | |
| Any number, by branches in the look | 1.22 to 1.27 | 1.28 | 0.98 |
| Any number, by a loop | 1.11 to 1.22 | 1.23 | 0.98 |
| Fetching a whole tile further ahead | | 0.95 | 0.98 |

So the looks are compiled for three densities. The recent tiles' work chooses among them, which gains another 1.17 under `--mean-recall` at 40M, where few of a large crowd visit a tile.
Streaming whole tiles from a quarter of their lines, and not from half, gains 1.09 to 1.13 for 2 to 6 queries. Fetching only a lone query's picks of the next tile gained nothing.

## Rows and hits

| Change | 40M | 2M | Kept |
|---|---|---|---|
| Rows and vectors fetched a tile or more ahead, while looks run | 0.94 to 0.97 | 0.93 | No |
| Bursts of 64 or 256 in place of 128 | 1.00 | 0.99 to 1.00 | No |
| An item's number beside its residual, which saves a hit one fetch | 1.01 | 1.01 | Yes |
| A hit's depth from a table, and rotated queries' memory used again | Not timed alone | | Yes |

Overlapping probably loses because each fetch walks the page tables, and walks overlap only within a burst.

## Preparing

Scoring the lists in 16 bits took preparing at 40M from 166 µs to 142, and with AVX2 from 326 to 254. That is 1% of the scan. Its error is twenty times as large, which would cost a catalog far from the origin more than that, so it was not kept.

The rotations in float64 are 8% at 2M. In float32, about two coordinates of each would lie too near a step's edge and need float64 again. By arithmetic that leaves a gain of under 2%, and it was not built.

## The scan by runs

It had become 6% slower than 0.5.0. No single cause was found, but two changes made up for it on the catalogs that were tried.

| Against 0.5.0, in 25 alternated turns | Dominant dimensions | Series | Duplicates |
|---|---|---|---|
| Before | 0.91 | 0.98 | 0.97 |
| `prefetcht0` in place of `prefetcht1` | 0.96 to 0.97 | 1.02 | 0.98 to 0.99 |
| And a score with four sums, from halves that are loaded apart | 0.99 | | 1.02 |

On a fresh seed and a later commit, twelve of the 14 hard cases gained 0.98 to 1.08 in 11 turns. **Dominant dimensions had 0.89 (worst 0.83) and duplicates 0.92 (0.86).** Those two have the most hits. With dominant dimensions, 15% more rows are scored in float32 than 0.5.0 scores, against 3% on the first seed. So the weighted sample probably sets a lower threshold there.

## Where it stands

Replicas' µs a query at f08bdb2 or a little later, as medians of 5 to 11 turns with 0.5.0. The catalogs are those that this was tuned on, and 40M is scaled from 8 shards. "Before" has the fix of B1300. **None of it has been timed on Zen 3 or Zen 4.**

| Catalog, and queries in a pass | 0.5.0 | Before | Now | Gain, and worst |
|---|---|---|---|---|
| 40M, 128 | 4,377 | 2,606 | 2,511 | 1.76, 1.66 |
| 40M, 64 | 5,544 | 2,945 | 2,966 | 1.90, 1.77 |
| 40M, 24 | 10,487 | 7,138 | 5,937 | 1.77, 1.61 |
| 40M, 128, AVX2 | 9,708 | 5,354 | 5,466 | 1.80, 1.77 |
| 40M, 24, AVX2 | 14,988 | 10,333 | 8,070 | 1.84, 1.82 |
| 2M, 128 | 432 | 348 | 325 | 1.35, 1.18 |
| 2M, 24 | 875 | 537 | 465 | 1.84, 1.72 |
| 2M, 128, AVX2 | 855 | | 586 | 1.44, 1.36 |
| 2M, 128, `--mean-recall 0.95` | 173 | | 175 | 0.98, 0.86 |
| 40M, likewise | 899 | | 1,555 | **0.59**, 0.53 |
| 2M, 128 second pages | 558 | | 1,010 | **0.63**, 0.49 |

A line through passes of 24 and 128 gives 100 core-ms for a pass over 40M items, and 1.7 ms for each query. Streaming its codes alone would take 42 ms. With lines at 0.4 ns, the floor in passes of 128 is about 1,130 µs, or 45% of the time.

On one thread at 2M, in three turns, genpin took 282, 310 and 290 µs with its planning. Tuned until every answer had 0.95, Faiss took 1,720, 1,538 and 1,564, and ScaNN 1,812, 1,465 and 1,681. An hour earlier, Faiss had once taken 1,175.
For a mean of 0.95, the medians were 169, 282 and 275.

| Against brute force, on fresh seeds | Answers | Worst recall | Second rounds |
|---|---|---|---|
| The reference workload at 2M | 110,000 | 0.99 | 0.11% |
| 14 hard cases, dealt at random by force | 448,000 | 0.99 | Up to 0.70%, and 1.4% at 256 dimensions |
| The same queries, by runs | 448,000 | 1 | Up to 0.21% |

A timed slice is now audited. In 8 shards of 40M, 96,806 items reached the thresholds of 2,048 queries. The scan lost 46, never two for one query, and no score was wrong.

## What is left

- On Zen 4 a pass cost 300 core-ms before these changes. Race the densities and the share of the bursts there, and on Zen 3.
- A cap of 0.1, with a worst chance that follows the answer's last score, is worth about 6%.
- `--mean-recall` at 40M visits 3,200 tiles where runs visit 960. Only dealing again at publish would mend that.

`experiments/scan_race/fetching_knobs.patch`, against c86b7a0, has switches for tuning the fetching on Zen 3 and Zen 4. It has not been run there.

# Small passes are bound by memory

At 40M items, 1,013 of 1,536 replica cores were in use, in passes of 16 to 100 queries. We looked for a cheaper scan at those sizes, and found 2% to 4%.
Gains are from `experiments/scan_race/race.h`, on four cores of a crowded Zen 5.

## The roofline

| Variant, as a share of the scan's time | Passes of 24 | Larger |
|---|---|---|
| Only streaming the tiles, with no kernel at all | 75% | 59% at 48 |
| All kernels, on ten tiles that stay in the cache | 67% | 79% at 64 |

So a pass of 24 is at three quarters of what memory allows. A tile streamed in 450 to 550 ns on one thread, and in up to 900 on four.
Alone on a core, a look takes 0.25 ns a line, and its loads would allow 0.15. In the scan, every kernel takes about 1.8 times as long as alone, probably because virtual cores share real ones.

## What was tried

| Change | Passes of 16 to 32 | 48 or 64 | Patch |
|---|---|---|---|
| Adding two ranks before the counter, which halves the chain of waits | 0.98 | 1.00 | `even_fetching` |
| Fetches spread over all kernels by their time | 0.87 to 0.98 | 0.97 to 0.99 | `even_fetching` |
| No line asked for twice | 0.97 | 0.99 | `fetch_once` |
| The high lines fetched again before the looks | 1.03, which a second form did not repeat | 0.98 | `fetch_once` |
| A sieve with half of the operations, for up to 32 pairs | 0.97 to 0.99 | 1.00 to 1.01 | `half_sieve` |
| The sieve's weights in other sets of the cache | 1.00 | 1.00 | `half_sieve` |
| Up to 32 pairs sieved singly | 0.88 | 0.98 | `half_sieve` |
| A whole tile further ahead | 0.95 | 0.98 | `half_sieve` |
| One burst in place of four | 0.75 | 0.77 | `half_sieve` |

The first two patches are against a draft of f794a5b7, and the third against that commit. We had guessed that fetching and computing hardly overlap, since a loop that fetched evenly hid all of its memory and one with bursts hid half.

**Scoring the lists in 16 bits was kept.** It saves 40 to 80 µs a query. [scan-limits.md](scan-limits.md) had dropped it for its error far from the origin, which taking off the centroids' mean removes.

Tiles of signs alone were not built. By arithmetic they would read 180 to 200 lines of 260 in passes of 24, since deep looks and the sieve still need low bits, and would cost large passes a quarter more. They also need a new loss table.

## Where it stands

Replicas' µs a query on seed 5820377, as medians of 11 alternated turns, or of 5 and 9 with AVX2. 40M is scaled from 8 shards, in float32.

| Catalog, and queries in a pass | 0.5.0 | Before | Now | Gain on 0.5.0, and worst |
|---|---|---|---|---|
| 40M, 128 | 4,528 | 2,529 | 2,484 | 1.82, 1.64 |
| 40M, 64 | 5,264 | 2,853 | 2,685 | 1.93, 1.79 |
| 40M, 32 | 7,720 | 3,852 | 3,737 | 2.18, 1.79 |
| 40M, 16 | 13,460 | 7,088 | 7,097 | 1.92, 1.58 |
| 40M, 128, AVX2 | 10,502 | | 5,819 | 1.88, 1.71 |
| 2M, 128 | 408 | 299 | 292 | 1.37, 1.14 |
| 2M, 24 | 823 | 443 | 443 | 1.84, 1.61 |
| 2M, 128, AVX2 | 692 | | 480 | 1.39, 1.31 |

Half an hour earlier, the first four gains were 1.85, 1.99, 1.61 and 1.52.

A pass over 40M items thus takes about 85 core-ms, and each query 1.4 to 1.8 ms more. Scanning threads never pause, so a replica with spare cores spends them on smaller passes.
By that model, the queries of 200,000 requests/s need under 400 cores, and 768 would scan them in passes of about 40. The number of cores in use says little about the number needed.
A rule that makes threads rest would lower it and add latency, with no more capacity, so none was built.

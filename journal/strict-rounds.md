# Strict rounds on a dealt index, and the scoring of hits

A second page at 2M items gained 0.6 on 0.5.0, and two hard cases 0.89 and 0.92. Times are replicas' µs a query in passes of 128, on four cores of a crowded Zen 5.

## The hard cases

Both score 2,500 to 3,600 rows in float32, which was 40% of their time. The scan by runs fetched a row once for each query that wanted it, and not at all if a sweep gave over 1,024.
Both scans now share `ScoringBurst`. And a replica sorted all of a query's hits to drop the worst, where `DropWorst` only selects. The two changes were timed together.

| Gain on 0.5.0 | Before | After | After, on a fresh seed |
|---|---|---|---|
| Dominant dimensions | 0.95 | 1.14 | 1.34 |
| Duplicates | 0.99 | 1.27 | 1.37 |
| The other twelve | | | 1.11 to 1.42, and the worst turn 0.97 |

## Paging

Of 1,020 µs, sweeps took about 360, and rotating and setting bars for 64 groups 220.

| Option | Outcome |
|---|---|
| Loose rounds on a ladder of thresholds | Not built. By arithmetic, a head of 400 at the table's least chance tallies 2.6e-6 from 64 groups. From 128 it is near 1e-7, which is all that the budget could spare, before any real chance. |
| Bars 100 times looser for a shallow head | 9% of the looks and sweeps by a model, and 1% to 9% measured. It needs a new proof, and was not kept. |
| Sweeping single lanes | 10% by the same model. Not built. |
| More looks and fewer sweeps, by prices alone | 1,020 to 1,330. A tile's level was that of its deepest lane, so the wrong tiles were swept. |
| **Choosing each look by the cost of all 64 lanes**, with bars set in vectors and rotations shared with loose queries | 1,024 to 761 together, and 960 sweeps in place of 1,510 |
| **Tables of bars a quarter as large** | 740 to 717 |

On seed 5820377, with the worst turn in brackets. Two prices were set again after a first run on it.

| Gain on 0.5.0 | Before | Now |
|---|---|---|
| Second pages at 2M, passes of 128 | 0.63 (0.52) | **0.78** (0.65) |
| Passes of 24 | 0.72 (0.63) | **0.73** (0.65) |
| 40M, as `--count 400 --strict 1` | Not measured | **0.62** (0.55) |

**So paging still costs more than it did.** A tile has eight lists and half of their lengths, so a query sweeps 900 tiles where runs have 380, and 6,700 where they have 1,300.
With one second page in eight requests at 2M, all traffic together gained 0.88 in passes of 128, and 1.15 in passes of 24.

The cure would be a loss table that states chances down to 1e-9, which no simulation reaches. It needs the bound of [loss-table.md](loss-table.md) with a guard against odd rotations.

Where duplicates are dealt at random by force, 30% of second pages begin loose, fail the tally and go round again. They did so before these changes too.

## Checks

| Against brute force, on seed 5820377 | Answers | Worst recall | Second rounds |
|---|---|---|---|
| The reference workload at 2M | 40,000 | 0.99 | 0.14% |
| Its second pages | 8,000 | 1 | 0.11% |
| 14 hard cases, as the build deals them | 336,000 | 1 | Up to 0.3% |
| The same queries, dealt at random by force | 336,000 | 0.99 | Up to 0.7%, and 1.3% at 256 dimensions |
| Their second pages | 336,000 | 1 | Up to 3.5%, but for duplicates |

All but the second row ran before the last change of prices.

# Zen 3 drops prefetches

**The problem.** On a slice of the 40M fleet, all of it Zen 3, a replica took about 290 core-ms for a pass and 20 ms for each query. In small passes a third of that was in the looks, which waited for memory although every tile had been prefetched.
With lists by language, a tile has few visitors even in a large pass. In passes of 48, nearly half of the tiles had under eight.

## What we found

`experiments/trips/tiles.cc` streams tiles beside a model of the looks. On 32 virtual Zen 3 cores, in ns for a tile of 260 lines:

| Looks at each tile | 0 | 4 | 10 | 20 | 40 |
|---|---|---|---|---|---|
| Tiles in the cache | 12 | 720 | 1,800 | 3,550 | 7,140 |
| Not fetched | | 3,190 | 5,940 | 7,770 | 11,210 |
| Prefetched during the looks | **340** | 3,900 | 5,050 | 5,230 | 7,590 |
| Prefetched evenly | 340 | 3,960 | 4,750 | 4,540 | 7,360 |
| Loaded during the looks | 4,400 | 4,910 | 5,350 | 5,930 | 8,070 |

Memory needs 4,400 ns for a tile, so the 340 are impossible. **The processor drops a prefetch when too many are under way.** The scan had been tuned on Zen 5, where bursts do work.
So wherever a visit was shorter than the next tile's trip, most of the bursts were lost, and the looks then met their lines a few at a time.

Other hints, four streams side by side, two tiles ahead, and every second line with the rest left to the hardware gained nothing that repeated. With enough looks, memory is hidden already.

## The decision

A load is never dropped, and a tight loop of them keeps memory as busy as it can be. So `codes/touch.h` loads lines just before they are needed:

| Lines that a tile's looks read, with repeats | What the scan does |
|---|---|
| Under 290 | Streams nothing, and loads only the picked lines. Five looks pick 190 of the 256, and one picks 74. |
| Up to 910, or 520 with AVX-512 | Prefetches the next tile as before, and loads the whole tile before its looks |
| More | Only prefetches |

## The race

`experiments/scan_race/race.h` now allows for each slice's and each pass's own cost, and counts CPU time. Two equal variants differ by about 1%.
These are gains on Zen 3 over the earlier schedule, for plain requests at 6M items. A pass's size stands for a tile's visitors. Each pair is of 32 threads and of 8.

| Queries in a pass | 2 | 5 | 12 | 24 | 48 |
|---|---|---|---|---|---|
| **The picks loaded, under 300 lines** | 1.24, 1.20 | 1.28, 1.15 | 1.05, 1.00 | 0.99, 0.99 | 1.00, 1.01 |
| The picks prefetched instead | 1.12, 1.09 | 1.03, 0.99 | 0.99, 0.95 | 0.98, 0.99 | 1.02, 1.00 |
| The next tile's picks prefetched | 1.11, 1.08 | 1.04, 0.98 | 0.97, 0.94 | 0.99, 0.99 | 1.00, 1.00 |
| The picks loaded, and never a stream | 1.25, 1.19 | 1.33, 1.14 | 1.02, 0.82 | 0.67, 0.61 | 0.65, 0.64 |
| **A streamed tile loaded again** | 0.90, 0.95 | 1.13, 1.11 | 1.30, 1.11 | 1.09, 0.97 | 1.00, 0.98 |
| Only what the stream had not reached | 1.00, 0.98 | 0.98, 0.98 | 0.99, 0.99 | 1.00, 0.98 | 1.01, 1.00 |
| The bursts as loads | 0.81, 0.88 | 0.92, 0.94 | 1.03, 1.02 | 0.95, 0.96 | 0.99, 0.98 |

A feed's requests at 2M read so many lines of each tile that neither change mattered there, in passes of 8 and 24.
Rows 24 ahead in place of 48, and vectors 6 ahead with their first line asked for again, gained about 1% each. Loading single codes gained up to 3%.

On Zen 5, the new schedule gained 1.02 to 1.03 for a feed at 40M with lists by language, and 0.98 and 0.99 for plain requests in passes of 4 and 16. Loading streamed tiles again cost it 3% to 4% in plain passes of 24 and 32, so with AVX-512 that ends at 520 lines. Zen 4 was not raced.

Where tiles are not streamed, 24 lines of the next one are prefetched by this one's longest look. That gained 1.01 to 1.03 on Zen 5, with lists by language.

## Old and new in turns

These are replicas' µs a query from `scan_lab`, with 32 threads on a quiet machine with AVX2. The new build is 7cc4faed with only this entry's changes and those of [cost-of-a-hit.md](cost-of-a-hit.md), and without the 24 lines above.

| Requests, and queries in a pass | Before, three turns | After | Gain of the medians, and the worst turn's |
|---|---|---|---|
| A feed's at 2M, 8 | 8,808, 10,515, 8,594 | 8,082, 7,439, 7,604 | 1.16, 1.09 |
| The same, 32 | 5,760, 5,951, 5,642 | 5,088, 4,785, 4,858 | 1.19, 1.13 |
| Plain at 2M, 16 | 2,612, 2,588, 2,662 | 2,489, 2,468, 2,419 | 1.06, 1.05 |
| The same, 128 | 994, 1,051, 975 | 884, 873, 861 | 1.14, 1.12 |
| Plain at 6M, 4 | 17,602, 17,396, 17,834 | 12,887, 13,904, 13,056 | 1.35, 1.25 |
| The same, 12 | 8,966, 8,152, 9,418 | 9,306, 9,040, 7,700 | **0.99**, 0.90 |
| The same, 48 | 2,784, 2,690, 2,696 | 2,529, 2,627, 2,515 | 1.07, 1.02 |

**The race's 1.30 in passes of 12 did not repeat.** Probably the threads that loaded their tiles had only taken bandwidth from those that did not, which a race cannot see. So loading a streamed tile again is not shown to pay when all cores do it. Loading only the picks saves lines, and its gain did repeat.

## What stands in the way

From about 12 visitors, a tile costs the longer of its 260 lines and its looks. The AVX2 look takes about ten vector operations for a line, and on the fleet 1.8 ns, which is about what half of a real core can do.
By a count, ending a look early would spare an eighth of it before its mispredicted branch, so that was not built. What is left is fewer tiles and fewer looks.

# A replica's cost for each tile and query

At 40M items a feed's main request took 76,000 looks and 4.0M lines, where a plain one reads 2.1M. On a slice of the fleet (Zen 3), a request cost a replica about 290 ms a pass plus 20 ms a query.
Looks were 30 to 40% of that scan and masks 10 to 15%. The index had no lists by language, because [they had seemed to gain little](parts-of-the-catalog.md).

Figures are from `scan_lab` on 4 of 64 shards of the feed of seed 11, on three cores of a Zen 5 with a load of 25 to 130. **Taking turns, one build's time varied by a factor of two.**
Running all sides at once on the same cores halved that, and most ratios below are medians of three to five such runs. Gains under 5% are read from profiles, and were not resolved in time.

## The roofline

With lists by language, a main request needs these. The prices are a quiet Zen 5's, with AVX-512.

| Step | Count | Each, ns | Floor, µs |
|---|---|---|---|
| Lines looked at | 1,550,000 | 0.4 | 620 |
| Masks, of five lines each | 26,000 | 2.5 | 65 |
| Pairs listed and sieved | 130,000 | 3 | 390 |
| Rows | 55,000 | 7 | 385 |
| Hits | 4,500 | 45 | 200 |
| Rotations, and lists' scores | 128, and 16 | | 150 |
| Streaming 20M lines, in a pass of 128 | 160,000 | 1.4 | 220 |

That is 2.0 ms, and the quietest run took 3.7 ms. The counts follow from the threshold and the bars. Nothing in the layout that we tried lowers them further.

## What changed

| Step | What it gained by itself |
|---|---|
| **`--partition-by language`,** which existed | Looks fall from 76,000 to 26,000 and lines from 4.0M to 1.65M, and pairs rise by a third. Time falls to between 0.67 and 0.88, in passes of 32 to 128. A plain request takes 1.17 times 0.7.0's. |
| **A bit for each common value and tile.** A query gets a mask only in the blocks of 8 tiles that have one of its listed values. Each line that masks read is fetched once for the pass. | 0.91 to 1.00 in time, so it was not resolved. Masks were then 7.5% of the profile. |
| **With AVX2, a tile's plan takes its vectors side by side,** and lists only the shapes that occur. The mask is applied within the look. | Planning fell from 3.5% to 1.7%, and applying masks from 0.8% to 0.2%. |
| **Equal clauses are worked out once for a pass,** and a query's mask is the union of about five lines. The vectors of a `liked` request and the bands of a boost share theirs likewise. | Masks fell from 7.5% to between 5 and 6%. These three steps together took the time to 0.92. |
| **Lists are scored, and windows filled, only for the queries that visit them.** Kept rotations take no lock and two allocations. | 0.97 for a main request in frames of two, and 0.77 for a fresh one |
| A crowd without a visitor is not planned | Not timed. By a fleet's profile it is about 1%. |

A tile's bit is set when an item there gets the value, and never cleared, so a change can only cost time. It does cost: an item whose language changes stays where it lies.
At the feed's 30 such changes a second, most blocks have a stray after half an hour. By arithmetic, masks and windows then cost what they do without parts, about a tenth more in all, while the looks stay spared. That was not measured.

## Where it stands

Replicas' time as a multiple of a plain request on 0.7.0, in passes of 32 and 128. These include that day's cheaper rows, hits and bars.

| Request | AVX-512 | AVX2 | Goal |
|---|---|---|---|
| Main | 3.07, 2.50 | 2.18, 2.25 | 2.4, 3.1 |
| Main, with lists by language | 2.19, 2.10 | 1.60, 1.55 | 2.1, 2.6 |
| Fresh, likewise | 0.29, 0.37 | 0.26, 0.26 | 0.3 |

An earlier run in turns, on a quieter machine, gave 2.82 and 3.07, 2.27 and 2.16, and 0.23 and 0.31 with AVX-512. So **main requests in passes of 32, and fresh ones in passes of 128, miss their goals with AVX-512.**

At 2M, lists by language still gain nothing: lines fall by more than half, but 20% of requests are strict in place of 9%.

Faiss with an id selector, on 200 requests of each kind at 2M, took 25,200 µs for a main request with a worst recall of 0.95 or more, and 8,200 for a fresh one. Both needed all of its 1,024 lists.
At a mean of 0.95 it took 4,000 and 4,700, and its worst answers had 0.50 and 0.78. It is spared the cap and making its bitmaps.
On the same requests and cores some minutes later, genpin's worst recall was 1. With planning and merging it took 2,960 and 710 µs in passes of 32, and 9,500 and 3,200 for a request alone. So it takes under half of Faiss's CPU either way. 40M was not tried.

## Narrow filters, and branches

The goal was 1.5 times less than 0.7.0, and **it is missed.** These are multiples of that release's time for the same requests, in passes of 64.

| Filter | 2M | 40M |
|---|---|---|
| A random 1% | 0.99 | 1.15 |
| A random 0.1% | 0.98 | 1.07 |
| 1% by topic | 1.21 | 1.00 |
| 200 followed creators | 1.24 | 0.80 |

Runs in turns gave up to 1.45 for the first two at 40M. Such filters share no clause, so joining masks is a step more for them, about 6%.
At 0.1%, masks are a quarter of the time and the sieve another. The goal would leave about 10 ns a tile for mask, plan and list together, and a range's 20 digits alone take 6.
What would reach it is a list of places by rank, so that a narrow range names its items. That takes about 5 bytes an item for each column of floats, and was not built.

An `either` of three ranges takes 1.15 times one range that passes as much at 2M, and 1.26 at 40M, where the goal is 1.2. Each branch reads 20 digits, and the one range reads 8 at most.
Both are kinds of `bench/scan`: `quarter` and `quarter_in_branches`.

## What failed, and wrong guesses

| Tried | Outcome |
|---|---|
| 256 groups in place of 128 | Pairs fell by 30%, rows by a third and strict rounds by half. Lines rose by 9%, rotations doubled, and the time was 1.10. |
| Merging the lanes of 2, 4 or 16 lists in place of 8, with lists by language | 10%, 1% and 10% more lines |
| Comparing two digits in a turn by `and` and `or` alone, with AVX2 | Half of the vector operations, but choosing the addresses took longer than they had. Masks rose from 7.5% to 9.3%. |
| No sieve for strict looks, now that rows are cheaper | About 2% less here, for 34,000 more rows. Those cost more on Zen 3, so it stays. |

- We expected the summaries alone to be the large gain. The old program already stopped at an empty block, so they mostly spare fetches, and make the later steps possible.
- GCC kept a block's eight masks on the stack although the loop over them was unrolled, and stored them at every digit. A recursive template took a narrow range's masks from 25% of its time to 14%.
- Scoring lists on demand moved cost as well as removing it. Threads wait for each other's flags, which is 0.8% of a main request.

## What is left

1. About 7% goes to setting out on a slice, nearly all in cache misses on the filters, the dictionaries and the jobs. Slices twice as long would save 3%, but the first of a group already has 45% of its work under lists by language, and would lengthen every frame.
2. Strict rounds are 2 to 5% of main requests, and each costs three or four loose ones.
3. In passes of 19, a fleet's replica spent a third of its scan waiting for tiles. Only fuller passes, or fewer shards for a replica, lower that.
4. A `liked` request was not timed, since `scan_lab` makes no look-ups.

# Cheaper masks, and smaller attributes

In a running cluster at 40M items, making masks and compiling conditions took about 30% of a replica, and nine attributes added 200 bytes to an item.

Figures are from `scan_lab` with seed 11, in passes of 32, on a Zen 5 whose load average was 50 to 200. One build's time varied by half from minute to minute.
So shares of a profile are better evidence than times, and ratios are medians of seven alternating turns. "Before" is 615bd25d.

## Where the time went

| Share of the scan, for the feed's filters and cap | 2M | 4 shards of 40M |
|---|---|---|
| Running the mask programs | 5% | 22% |
| Compiling them | 5% | Under 4% |
| Judging and keeping hits | 13% | 5% |

Much of the compiling in the cluster came from the short slices of costly frames, which are gone.

**The roofline.** A feed's filter read about 30 lines for each query and tile, 20 of them digits of the upload time. A crowded core reads a cached line in half a nanosecond, so that is 15 ns, and we measured about 35.
The rest is memory. A pass of 32 uses most languages' and countries' masks once or twice, so it fetches about 60 lines a tile beside the 256 of the codes.

## What changed

| Step | What it gained by itself |
|---|---|
| **Rough ranges.** In a shard with over 131,000 distinct values, a wide range compares up to 8 digits, and may pass a 24th more items. `ScanJob::Add` tests the hits again. With it came a stop at tiles that a list has ruled out, and fewer repeated fetches. | At 40M, masks fell from 22% to 15%, and the second test takes 2%. With lists by language they fell from 19% to 16%. Pairs rose by 3%. |
| **A long list is looked up once for a shard,** and not for each of its ten slices. Threads that begin together share that work, and the result dies with the request. | For 200 followed creators at 40M, look-ups fell from 47% to about 27%, and the time from 4,830 to 3,580 µs. Those runs were not in turns. |
| **Hits are judged before the job's lock is taken,** and a short block list is not fetched ahead. | 13% to between 9 and 11% at 2M. The lock's gain was not measured. |
| **Tiles are fetched ahead if only the sieve reads them,** as under a filter of 1%. | The sieve fell from 35% to 25% at 2M, and did not fall at 40M. Fresh requests with AVX2 took a tenth less. At 0.1% it may have cost 7%, so a pair now counts for two lines and not four. Those two timed alike. |

A rough mask is a fixed function of the filter and the catalog, as the proof needs. Its bounds go by counts of items, so one very common value cannot let many more through.
By arithmetic the second test costs more than it saves in a shard of 2M's size, so those keep exact masks.

## Smaller attributes

A loaded column now holds each distinct value or list once, and a packed number for each item. Its sorted values are also what ranges search.
A directory of their leading bits and packed lists of places took the place of a hash table with 32 bytes for each distinct value (`experiments/masks/`).

| Bytes an item, by the allocator's count | In a shard of 40M | Of 2M |
|---|---|---|
| Upload time | 19.3 | 17.4 |
| Tags | 17.7 | 17.2 |
| Creator | 14.6 | 13.5 |
| Quality and length, two floats | 26.6 | 25.5 |
| Regions | 9.2 | 14.0 |
| Topic, language and rating | 14.0 | 13.1 |
| Each item's place | 4 | 4 |
| **All nine** | **105** | **105** |

**That misses the goal of 100.** About half is the values themselves, which stay 8 bytes each because a column hands out spans of them. Narrower values need a column that decodes, and would reach about 80 by arithmetic.
Packing the places, and the starts of lists by block, would give 5. Only a shard that is dealt at random compacts its columns. One in runs keeps its file anyway, and compacting there only raised its price, until a test's rollout of long lists no longer fitted.

The price that a node reserves is 274 bytes for the feed's ten attributes, which take 111. It includes the scratch, and an index does not record how many values differ within a shard.

**It costs followed creators at 2M.** A look-up takes about 19 ns where the hash table took 12, and a small shard has only one slice to share it. That is about a tenth of such a request.
The first version took 25 ns, and comparing eight values in one vector gave back the rest. Keeping the table would have added about 25 bytes an item.

## Narrow filters gained nothing

The goal was 1.5 times less for filters that pass under 1%. These are times as a multiple of before, with AVX-512. They include [the single copy of the rows](rows.md), which makes a pair that is tested singly dearer.

| Request | 2M | 40M |
|---|---|---|
| Plain | 1.3 | 1.1 |
| A random 1% | 1.0 | 1.1 |
| 1% by topic | 1.1 | 0.9 |
| A random 0.1% | 1.5 | 1.8 |
| Followed creators | 1.2 | 1.1 |

At 1% a pass still reads every tile's codes for the sieve, which is a third of its time, and masks are a seventh. At 0.1% the rows are a quarter.
Only an order of the items that follows the filter avoids that, as the recent items have.

## What we did not keep, and wrong guesses

- **One compiled program for each request and shard.** A short filter compiles in about the time that fetching another core's copy takes, by our estimate. Only long lists are kept.
- **One dictionary for all of a replica's shards.** It is what followed creators need at 2M. Shards load and change apart, and it was not built.
- **Masking blocked creators** in place of testing hits spared 8% of the exact scores, and no time.
- **Huge pages for the heap** again changed no share of the profile.
- We first reasoned that a range's digits are always in the nearest cache and cost 3 ns a tile. At 40M they took 13, and fetching them 5 more.

## Next

[masks-by-block.md](masks-by-block.md) goes on from here.

1. The masks of common values are most of what is left. With lists by language they are mostly empty, so a bit for each block of tiles would spare reading them.
2. Testing rows is now the largest part after the looks.
3. A running replica was profiled only before these changes and on an index in runs, both on shared cores.

# Smaller rows

**The problem.** A replica held 768 bytes an item at 128 dimensions, without attributes, and twice that in a rollout. 512 were float32 rows, also for a float16 export. 128 were the same rows at 8 bits, 65 two copies of the codes,
and the rest ids, lengths and padding. A load took three products in float64 for each item, a build spent 44% of its time on products with centroids, and `publish` read the index three times before it uploaded it.

**The decision.** A float16 export stays float16, in the file and in memory. Nothing is rounded, so [the proof](../docs/search-proof.md) is unchanged. The rows at 8 bits and the second codes stay too.
A scan without them was built, held 342 bytes an item, and cost more than the 5% that was allowed. It is `experiments/smaller_rows/rows_once.patch`.

These are of the 2M reference catalog in 4 shards, dealt at random and without attributes, on three Zen 5 cores of a crowded machine. They are from `experiments/smaller_rows/costs.py`, and list every run. Bytes are a real replica's, and repeat exactly. CPU times vary by a third with the machine's load.

| For an item | 0.7.0, float16 | Now | Without rows of 8 bits | 0.7.0, float32 | Now |
|---|---|---|---|---|---|
| Replica's bytes, and at the peak of the load | 782, 802 | 513, 548 | 342, 376 | 782, 802 | 769, 803 |
| Stored bytes | 567 | 295 | 295 | 567 | 567 |
| Replica's CPU to fetch and load, µs | 4.9, 5.8, 6.0, 6.1 | 2.3, 3.0, 3.6 | 2.3, 2.6 | 4.9 | 4.3 |
| Build, µs | 4.7, 4.9, 5.1, 5.8 | 3.7, 4.0, 4.1 | 3.5, 3.7 | 5.0 | 4.4 |
| `publish`, µs | 5.4, 5.7, 6.4, 6.7 | 4.6, 4.9, 5.5 | 3.9, 4.1 | 8.0 | 8.3 |

The stored bytes include the gateways' sample, which is 17 of the 295. This catalog has only 244 lists, so the quicker search for them shows little. Nothing here was timed at 40M.

## What a row could be

[An earlier study](four-hundred-million.md) compared these on 400M generated items. "Reads" are of exact rows on disk, to settle the 200th place.

| In memory | Bytes an item | Reads a query | Why not |
|---|---|---|---|
| **Float16 as exported, and 8 bits** | 512 | 0 | Chosen |
| Float16 as exported | 314 | 0 | Slower, as below |
| 8 + 8 bits of the residual | 314 | 0.5 | No smaller, and its error must enter the certificate |
| 8 + 1 bits | 202 | 50, and 1,709 among duplicates | A second round and a disk for every request |
| Float32 rounded to float16 | 314 | | 23% of answers among duplicates fell under 0.95 |

We also worked out a lossless split of a float16 into the 8-bit residual and one more byte, which would have left sweeps as they were. Float16 is too dense near zero for it: about 7% of usual values need an escape, which makes 278 bytes a row, and the size depends on the data.

**Float32 cannot reach its target of 470 bytes without rounding.** Its usual values hold about 26.5 bits each, so no lossless row is under 424 bytes, and the rest takes 70. At 24 bits a score errs by up to about 1e-7 |user| |item|.
That is within the rule for ties only where the last score is over 2% of that product. Other answers would need a test of the gap in the certificate, and exact rows from disk when it fails. That was not built.

## The scan without rows of 8 bits, which lost

- **Pairs** are tested in float32 against the exported row, which is four cache lines where the 8-bit row was two. In return the test is nearly exact, and the score then finds its row in the cache: at 40M, 377 rows are scored where 668 were fetched.
- **A float32 row** is stored as its upper halves and then its lower. The upper ones bound the score within 2^-7 of the positive products, so the test reads four lines here too, and passes 8% more than an exact one.
- **A sweep** rounds its tile to 8 bits as it goes, 128 rows at a time, and fetches the next 128 meanwhile. Only the scale and the error of that rounding are kept from the load. One or two queries test their rows directly.
- **The second copy of the codes** served tiles with few pairs, and probes. Probes keep it. Few pairs now test their rows first, and only those that reach the threshold are sieved, from the tile. The study had simply skipped their sieve, but a query would then lose other items in a small pass than in a large one.

Its replica CPU over that of the scan with them, as medians of 7 turns on one crowded core. Single turns differed by 10% and more. The rows at 40M are of 2 shards, before the last tuning of when AVX2 sieves a whole tile, which gained 4% in small passes.

| Passes of | 128 | 32 | 16 |
|---|---|---|---|
| 2M, plain, AVX2, float16 | 0.98 | 1.02 | 1.07 |
| The same, float32 | 1.08 | 1.10 | 1.14 |
| 2M, the feed's filters in mostly strict rounds, AVX2, float16 and float32 | | 1.14, 1.13 | 1.06, 1.16 |
| 40M, plain, float16, AVX-512 and AVX2 | 1.07, 1.04 | | 1.10, 1.20 |
| 40M, those filters | 1.09, 0.98 | | 1.07, 1.03 |
| 40M, strict rounds, AVX-512 | 1.20 | | 1.14 in passes of 8 |

On 32 quiet Zen 3 cores with AVX2 alone, the feed at 2M in float32 cost replicas 6,865 µs a request before this scan and 7,860 with it, in one run each. `scan_lab` on 16 threads there gave 5,205 and 5,250 µs, and with parts by language 5,506 and 7,599. That decided it.

The earlier study had found 0.93 to 1.08 and called it noise. It tried each change alone, and only loose rounds, which read 6,000 rows at 40M. A feed request reads 23,000 at 2M, and 32 cores that share their memory pay for each line.
The design may suit float16 again once requests read fewer rows, or where memory costs more than cores.

**A wrong guess: fetching rows during the looks.** The row tests wait for memory, so we had them ask for 24 rows at a time between the other kernels (`experiments/smaller_rows/row_queue.cc`). That was slower than one burst: 1.06 to 1.11 of the old scan at 40M in passes of 128 and 32, against about 1.0.
The core stalls on the page walk and not on the line, and in a virtual machine walks overlap only if they come together. The best order was to touch each of 512 rows once, into the second cache, and to fetch their other lines 32 rows ahead.

## Load, build and publish

- **Load.** The map and the rotation are one matrix, and an item's length is that of its coordinates. So one product gives the length and the codes, which wait by item until the tiles are arranged, and are then transposed 64 bits at a time. It is still float64. The study found float32 with a second try near the edges as exact, which would save about 0.15 µs more.
  The rows are then put in the order of the tiles, where they lie, and the rest of the file is freed.
- **Build.** Products at 8 bits, with their worst rounding added, bound each centroid's score. Only those that can still beat the best are scored in float32, so the lists are those of before. Where the bounds leave over a sixteenth, as with one dominant dimension, the point takes the full product.
- **Publish** verifies, sketches and appraises each shard while the page cache has it. The build cannot record all that this pass finds: which items would top most answers depends on the tower's users.
- **A file was still hashed twice on a replica,** as it arrived and as it was loaded. [It no longer is](rollout-cost.md).

## Format 5

Rows of float16 lie in a section of their own name. The build chooses by the values and not by the file's type, so Parquet, or float32 that was float16, gains too. Every new index has format 5, and a cluster holds its generation until no node of 0.7.0 is left.

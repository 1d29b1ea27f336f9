# Smaller rows

**The problem.** A replica held 768 bytes an item at 128 dimensions, without attributes, and twice that in a rollout. 512 were float32 rows, also for a float16 export. 128 were the same rows at 8 bits, 65 two copies of the codes,
and the rest ids, lengths and padding. A load took three products in float64 for each item, a build spent 44% of its time on products with centroids, and `publish` read the index three times before it uploaded it.

**The decision.** A shard that is dealt at random keeps its rows once, exactly as they were exported, and its codes once. Nothing is rounded, so [the proof](../docs/search-proof.md) is unchanged.

@RESULTS@

## What a row could be

An earlier study compared these on 400M generated items. "Reads" are of exact rows on disk, to settle the 200th place.

| In memory | Bytes an item | Reads a query | Why not |
|---|---|---|---|
| Float16 as exported, and 8 bits | 512 | 0 | Too large. Shards that are dealt by runs still have this, less the second codes. |
| **Float16 as exported** | 314 | 0 | Chosen. It has no rows for a sweep. |
| 8 + 8 bits of the residual | 314 | 0.5 | No smaller, and its error must enter the certificate |
| 8 + 1 bits | 202 | 50, and 1,709 among duplicates | A second round and a disk for every request |
| Float32 rounded to float16 | 314 | | 23% of answers among duplicates fell under 0.95 |

We also worked out a lossless split of a float16 into the 8-bit residual and one more byte, which would have left sweeps as they were. Float16 is too dense near zero for it: about 7% of usual values need an escape, which makes 278 bytes a row, and the size depends on the data.

**Float32 missed its target of 470 bytes.** Its usual values hold about 26.5 bits each, so no lossless row is under 424 bytes, and the rest takes 70. At 24 bits a score errs by up to about 1e-7 |user| |item|.
That is within the rule for ties only where the last score is over 2% of that product. Other answers would need a test of the gap in the certificate, and exact rows from disk when it fails. That was not built.

## Scanning without rows of 8 bits

- **Pairs** are tested in float32 against the exported row, which is four cache lines where the 8-bit row was two. In return the test is nearly exact, and the score then finds its row in the cache: at 40M, 377 rows are scored where 668 were fetched.
- **A float32 row** is stored as its upper halves and then its lower. The upper ones bound the score within 2^-7 of the positive products, so the test reads four lines here too, and passes 8% more than an exact one.
- **A sweep** rounds its tile to 8 bits as it goes, 128 rows at a time, and fetches the next 128 meanwhile. Only the scale and the error of that rounding are kept from the load. One or two queries test their rows directly.
- **Rows lie in the order of the tiles.** The load permutes them where they lie, so it needs no second copy, and frees the rest of the file.
- **The second copy of the codes** served tiles with few pairs, and probes. Probes keep it. Few pairs now test their rows first, and only those that reach the threshold are sieved, from the tile. The study had simply skipped their sieve, but a query would then lose other items in a small pass than in a large one.

**A wrong guess: fetching rows during the looks.** The row tests wait for memory, so we had them ask for 24 rows at a time between the other kernels (`experiments/smaller_rows/`). That was slower than one burst: 1.06 to 1.11 of the old scan at 40M in passes of 128 and 32, against about 1.0.
The core stalls on the page walk and not on the line, and in a virtual machine walks overlap only if they come together. The best order was to touch each of 512 rows once, into the second cache, and to fetch their other lines 32 rows ahead.

## Load, build and publish

- **Load.** The map and the rotation are one matrix, and an item's length is that of its coordinates. So one product gives the length and the codes, which wait by item until the tiles are arranged, and are then transposed 64 bits at a time. It is still float64. The study found float32 with a second try near the edges as exact, which would save about 0.15 µs more.
- **Build.** Products at 8 bits, with their worst rounding added, bound each centroid's score. Only those that can still beat the best are scored in float32, so the lists are those of before. Where the bounds leave over a sixteenth, as with one dominant dimension, the point takes the full product.
- **Publish** verifies, sketches and appraises each shard while the page cache has it. The build cannot record all that this pass finds: which items would top most answers depends on the tower's users.
- **A file is still hashed twice on a replica,** as it arrives and as it is loaded. The second hash is what finds damage on the node's disk, and costs about 0.15 µs an item.

## Format 5

Rows of float16 lie in a section of their own name. The build chooses by the values and not by the file's type, so Parquet, or float32 that was float16, gains too. Every new index has format 5, and a cluster holds its generation until no node of 0.7.0 is left.

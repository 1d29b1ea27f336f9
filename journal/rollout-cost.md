# What a rollout costs

**The problem.** Loading beside the scan limits a feed's sustained rate, and a `publish` of 40M items took 147 s, with 50 more for the check for lost writes. The targets were half of 0.7.0's CPU for a load, 1/1.3 for a build, and 100 s.

**The outcome.** A load takes 1/1.3 to 1/2.3 of 0.7.0's CPU, with a median of 1/1.6, so that target is missed. So is the build's, at 1/1.2. The check for lost writes takes 11 s. The whole `publish` at 40M was not timed again here.

These are of 2M items with the feed's ten attributes, in three shards of the size that 40M has. 0.7.0 and this took turns on three Zen 5 cores of a machine with a load average of 40 to 120, so times vary by half. Each turn is listed, in µs of CPU an item.

| | Float16: 0.7.0 | Now | Float32: 0.7.0 | Now |
|---|---|---|---|---|
| A replica fetches and loads | 5.0, 5.4, 8.3 | 3.4, 4.1, 4.7 | 8.5, 8.0, 11.2 | 5.9, 4.8, 5.0 |
| Of that, outside the kernel | 3.2, 4.0, 5.4 | 1.9, 2.7, 3.0 | 5.5, 5.5, 5.7 | 3.4, 3.1, 3.1 |
| Build | 6.1, 5.8, 7.4 | 4.5, 6.1, 6.5 | 8.4, 7.5, 7.4 | 6.7, 6.1, 7.9 |
| `publish` | 6.6, 4.8, 8.3 | 3.3, 5.2, 5.3 | 8.7, 8.5, 7.3 | 6.1, 5.0, 6.5 |
| A replica's bytes | 988 | 606 | 989 | 862 |

## A load

Shares are of single profiles, before in float32 and after in float16. So they show what is left better than what each step gained. The limits are by arithmetic, for a float16 item of 410 bytes in the file.

| Step | Before | After | Limit, µs |
|---|---|---|---|
| SHA-256 | 19% | 7%, and 1.4% for the GMAC | 0.25 at 1.6 GB/s |
| Copying out of the page cache | 7% | Under 1%, and 2% for a copy in the process | 0.04 |
| Zeroing pages | 7% | 8% | 0.08 at 10 GB/s |
| The rotation's product, in float64 | 8% | 12% | 0.3 at 110 Gflop/s, and half in float32 |
| Attributes: selecting, compacting, indexing | 25% | 24%, before the last two changes below | About 0.2, at 20 ns a value |
| Putting the rows in order | 4% | 5% | 0.05 |

The limits add up to 0.9 µs, and the best turn took 3.4. The rest is flat: a dozen steps of 1 to 2% that code and arrange the tiles, and the kernel's work for the disk.

- **One SHA-256 for each file and process.** Beside it the process takes a GMAC under a secret key, at 17 GB/s, and later readings compare only that (`ContentCheck`). The load, the hourly check, a rollback and an upload after a build all gain.
  To skip the second check would have let a bad disk through. A CRC or XXH3 is a little faster, but a GMAC has a bound that holds for any damage.
- **Shards are read with `O_DIRECT`,** in blocks of 2 MiB. They were kept out of the page cache anyway, but each page first had to be put there. A file system that refuses gets the usual reads.
- **Attributes are compacted where they lie,** and only their numbers are put in the tiles' order. Columns of few values skip their sort, and the digits of ranks are written 64 places at a time.
  Our first writer of digits took places as they came. That was slow for the sample, whose places do not ascend. Lists that stayed in the file's order made their index miss the cache, so they are put in order too.

**What stands in the way.** The largest step left is the product. In float32 it needs a second try near the codes' edges and a change to the proof's roundings, for about 6%. A real gain needs the build to store the codes and the attributes' index, so that 192 replicas do not each make them. That is a new format.

## A build

It is flat too: SHA-256 for the seal and the files takes 12%, zeroing pages 7%, and nothing else over 5%. The shards' attributes are now selected and counted on all cores, which saves only waiting. Each thread keeps its buffer from chunk to chunk.

## `publish`

`experiments/lagging_exports/cost.cc 40000000 2 1`, in one run each, on three cores now and four before:

| Export | Seconds before | Now | CPU seconds before | Now | Peak now, MiB |
|---|---|---|---|---|---|
| Sound | 44 | 11 | 87 | 16 | 1,129 |
| An hour behind | 56 | 13 | 107 | 20 | 868 |

The first figures were of a busier machine, and of a build in which only these files were optimised. So part of the gain is not the code's.
The search for new ids had sorted 40M of them again at each growth of a vector, and then searched it 40M times. It now sorts both lists with vectors and merges them, which takes 250 MiB more. The names of a batch's columns were matched anew for each of millions of batches. And uploads are now checked beside changes.

The serving generation's tower and rows are now read beside the export's own files, since they mostly wait for the store.

A dry run at 40M with nothing serving took 50 CPU seconds, on the one thread that `publish` allows itself on a busy machine:

| Step | Seconds | What it is |
|---|---|---|
| Trying the tower | 2 | |
| Checking files | 33 | SHA-256 of 16 GB takes 12. The sketch's CRC took 7 in software, and now uses the processor's instruction. It all divides among cores. |
| Checking the pair | 4 | |
| Fitting the search | 10 | Loading the sample, mostly on one core |

## From staging until all is ready

That took 83 of the 147 s, with 370 MB/s from the store. We guessed that the store's turns went to replicas that were in the middle of a load. `experiments/rollout_cost/fetch_model.cc` runs the real planner for 192 replicas that do one thing at a time.

| A shard loads in | All copies are ready after, s | With turns for idle nodes first |
|---|---|---|
| 2 s | 33 to 35 | 34 to 35 |
| 4 s | 38 | 36 to 38 |
| 6 s | 46 | 41 |

So the guess explains little, and the change stayed out (`turns_for_idle_nodes.patch`). The model gives each reader its 125 MB/s, and has no gateways. The fleet's eight readers had 46 MB/s each, so the single stream is the likelier limit, and `--store-readers 24` the thing to try.
The default is unchanged, since the cap is divided evenly, and 24 readers would hold the gateways' one large file to 42 MB/s.
[A later model](rollout-waits.md#the-replicas) had slower copies, and there such turns paid.

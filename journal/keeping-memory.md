# Never giving a generation's memory back

## The problem

When a node freed a generation, its machine's network stopped for 46 to 120 ms. We had answered by freeing 8 MiB at a time, and by spreading
the nodes' unloading over 30 s. Neither helped, since we had not found the cause.

The machines are Firecracker guests with free page reporting. We pinged one every millisecond from another, while it did each of these to 1.3 GB:

| | Longest ping, ms | Sum of the pings over 5 ms |
|---|---|---|
| Nothing | 4 to 11 | 0 to 23 |
| `munmap` | 130 | 596 |
| `MADV_DONTNEED` at 40 MB/s | 50 | 635 |
| **`MADV_FREE`** | 6 | 11 |
| Write a file and `fsync` it | 10 | 27 |
| Delete it while it is cached | 149 | 677 |
| **Write it with `fdatasync` and `POSIX_FADV_DONTNEED` every 2 MB** | 13 | 28 |
| **Delete that one** | 5.5 | 11 |
| Read it cold, in 3.7 s | 10 | 22 |

So each MB that a guest frees in whole 2 MB blocks, and does not use again within about 2 s, costs 0.46 ms of network. Going slowly only
spreads that out. Taking the memory back is dear too: touching fresh memory took 4.3 s, and touching lazily freed memory 0.1 s.

## What we chose

- **`Pages` keeps its huge pages**, marked with `MADV_FREE`. The next `Pages` moves them in one by one with `mremap`, and zeroes them. So any mix of
  sizes makes up any other. Keeping whole blocks would have been simpler, but no two generations' shards have the same size.
- **A node counts its memory without them.** It reads `LazyFree` from `smaps_rollup`. A count of our own would go wrong once the kernel took some.
- **A node's files stay out of the page cache**, when it writes, verifies, loads or serves them. Writes wait with `sync_file_range` for the block
  before the last, so the disk and the network work together. The price is that each load and each copy to a peer reads the disk, and a rollback reads it twice.
- **A tower's host outlives its tower**, and loads a later one into the same pages. Two hosts take turns.

The slow release and the spread are gone. The last commit with them is 14cec1e.

A replica with 2M items, under load on one machine:

| After | Resident, MiB | Counted, MiB |
|---|---|---|
| The first generation | 1,451 | 1,395 |
| A second, and the first's unloading | 2,773 | 1,400 |
| A rollback | 2,774 | 1,402 |

## What is left

The table of pings is from a probe. The product's own pings were not measured.

What comes from `malloc` is still freed: ONNX Runtime's copy of a tower's dense weights, the parsed copy of a tower in a single file, and a
few bytes an item while a shard is coded. So is the last part of each block, under 2 MiB. A large table in external data, as in the reference tower, lies in `Pages`.

Since [B105](bugs/B105-live-shards-as-cache.md) the next `Pages` no longer moves the spare pages in. It frees each one just before it takes a new one.

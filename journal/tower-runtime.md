# Running the tower

## The problem

A request may cost about 120 µs in all. Run alone, the reference tower takes 21 µs, mostly ONNX Runtime's overhead for
a run. One batch for everything that arrived is no cure: histories hold 1 to 200 views, so most of the batch is
padding, and one history of 10,000 would make it 50 times larger.

## Options

`experiments/tower_cost` embeds 100,000 reference requests (2M items, seed 0, a 256 MB table) three times, 128 at a
call. Commit 1681eae has every option behind an `X_*` environment variable. The machine was a 32-core Zen 5 VM with
20 to 35 other busy threads, and one setting moved between 6 and 10 µs over time, so small differences mean nothing.
Figures are CPU µs a request, over the three passes.

| Batching | 1 thread | 8 threads |
|---|---|---|
| Each request alone | 21.4 to 21.7 | |
| All 128 in one batch | 18.4 to 30.5 | 31.0 to 36.5 |
| Sorted by length, at most 256 slots a batch | 10.6 to 11.0 | 12.8 to 13.6 |
| The same, 512 | 7.3 to 10.4 | 10.4 to 10.7 |
| **The same, 1,024** | 8.7 to 9.6 | 8.9 to 9.9 |
| The same, 2,048 | 9.1 to 9.5 | 9.3 to 10.0 |
| 1,024, with ONNX Runtime's arena on, as is its default | 6.0 to 7.4 | 15.8 to 23.4 |

Limits of 64, 128 and 256 padding slots a batch could not be told apart, and 128 stayed. Calls of 16 requests cost
11.5 µs each. The arena is shared by all threads, and lost as soon as there were several, so it is off.

| The embedding table (4 threads, runs alternated) | Mapped by ONNX Runtime | **Read into huge pages** |
|---|---|---|
| File cached, on ext4 with large folios | 7.3 to 9.1 | 7.2 to 8.9 |
| File cached in small pages (tmpfs) | 8.4 to 10.6 | 7.6 to 9.0 |
| File not cached: the first 10,000 requests, 1 thread | 24.7 and 28.9, with 46 waits for the disk | 6.2 and 8.2, with none |

Our own copy won, for the last row more than for speed: it cannot be evicted, so no request waits for a disk.

## Towers that are not small

The limits above suit a tower whose run costs about as much as a few hundred slots. With its hidden layer 100 times
wider, each run reads 26 MB of weights, and a group of 64 took several runs. So a tower is now timed when it is loaded,
and a batch may hold as much padding as another run would cost. 64 requests at a call, four threads, runs alternated:

| | Fixed limits | Measured limits | Padding allowed |
|---|---|---|---|
| Reference tower | 4.4 to 4.6 | 4.2 to 4.9 | about 500 slots |
| 100 times heavier | 127 to 150 | 101 to 108 | 8,192, the most |

The heavy tower's 13 million operations a request then run at about 125 a nanosecond, so little is left to gain.

## Prefetching the table's rows

Waiting for rows is about 40% of the reference tower. `experiments/tower_cost/prefetch.patch`, last in commit 5724c97, rewrites any graph so
that an operator of ours asks for all rows before each `Gather` on a large table. Alone, the tower went from 4.5 to
5.6 µs to 3.2 to 4.8. In a serving gateway, ONNX Runtime and copying together went from 17.0% and 16.5% of the samples
to 16.2% twice, which is under 0.5 µs. That does not pay for changing a user's graph, and for the shapes that ONNX
Runtime could no longer infer.

## Nothing is read from the disk after loading

ONNX Runtime mapped every weight but the large tables. One flipped bit in a serving gateway's file made 300 of 300 answers
wrong, and truncating it killed the process. Now each file is read once, hashed as it is copied, and the runtime gets the
graph from memory. Small weights go into the graph, and large ones through `AddExternalInitializers`, which copies them.
A table would be held twice that way, so it becomes an input of the graph, and each run is handed a view of it. That also
replaced `AddInitializer`, and our outline of ONNX's messages gave way to its own library, as the graph is now rewritten.

| Peak MiB of `tower_cost` | At 3687975 | Now |
|---|---|---|
| A tiny tower | 27 | 63 |
| A 400 MiB table, external | 427 | 459 |
| The same in a single file | 829 | 845 |
| Two 100 MiB matrices, external | 326 | 560 |
| The same in a single file | 410 | 560 |

Matrices pay: they are held as read, as the runtime's copy and, one at a time, packed. No rule on file sizes fits all rows,
so `publish` measures the peak and the manifest records it. Older manifests get a bound that takes up to 256 MiB of external data
for matrices. Taking all of it so would have kept an upgraded gateway from loading a large table that it had been serving.

A request of the reference tower took 4.5 to 8.7 µs before and 5.0 to 8.3 after (one thread, 64 at a call, 18 passes each,
alternated, on a crowded machine). The least suggests a cost of about 0.5 µs, for this and the guards of that time.
[tower-guards](tower-guards.md) has the move from ONNX Runtime 1.24, which these figures are for, to 1.32.

## Which side was padded?

A tower of fixed length that reads its last slot passed every check when padded on the right, and gave most users one vector.
The trainer's vectors settle it, but only the trainer can make them: running the ONNX file with our padding would repeat our
mistake. So `publish` also feeds the tower the other ways (other side, inverted mask), and compares how far the vector moves
with the newest view and with the padding's id. Of 11 untrained PyTorch exports (means, GRUs and transformers, from both exporters), it
refused the 3 made for the left and passed the other 8. Pooling with learned positions looks alike from both sides, and needs the vectors.
`publish` refuses and names the flag rather than switch sides, as a model may have been trained the odd way.

That still guessed the right where the probes saw no difference, and a tower trained on the left passed. Now a tower of fixed
length whose output differs between the sides needs a stated side, trainer's vectors that tell the two apart, or to read padding only when it is on the left. Two kinds are not asked.
One of free length must give what it gives unpadded, which has no side. And the inputs `item_ids` and `weights` are the standard
export, which is defined as padded on the right: asking there would refuse every such transformer that is published today.

The padding's id was a guess too. A tower of fixed length that takes ids alone and masks -1 passed, and then summed item 0 into
every short history. So the id is asked for as well, unless it changes nothing, the trainer's vectors prove 0, or the tower plainly passes
over 0: a lone view counts three times as much among zeros as among each of eight items' ids. Asking whenever the id changes
the output would be simpler, but would refuse every tower that masks 0.

## Wrong guesses

- We expected TLB misses to dominate. On this kernel the file's cache already had large pages, and the first
  comparison showed nothing. A profile puts 42% in the copy inside `Gather`, which is plain cache misses, and 19% in
  matrix products.
- `AddExternalInitializers` looked like the way to hand the table over, but refuses a tensor that owns its memory, and
  copies any other. `AddInitializer` with a view shared it, but overrides by name, and leaves the graph pointing at the file.
- Our first test of a quantised tower passed on the old code too: the quantiser had joined the look-up to the product, so
  nothing was scaled at run time.

## Failures

ONNX Runtime does not say which row failed, so a failed batch is run again one request at a time. A batch with a NaN
is treated the same, since padding may have caused it. At worst this adds the first row of the table to each request.
The runtime's messages quote the offending id, so its logging is off and the message goes only to the caller.

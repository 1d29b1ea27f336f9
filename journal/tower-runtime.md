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

Waiting for rows is about 40% of the reference tower. `experiments/tower_cost/prefetch.patch` rewrites any graph so
that an operator of ours asks for all rows before each `Gather` on a large table. Alone, the tower went from 4.5 to
5.6 µs to 3.2 to 4.8. In a serving gateway, ONNX Runtime and copying together went from 17.0% and 16.5% of the samples
to 16.2% twice, which is under 0.5 µs. That does not pay for changing a user's graph, and for the shapes that ONNX
Runtime could no longer infer.

## Wrong guesses

- We expected TLB misses to dominate. On this kernel the file's cache already had large pages, and the first
  comparison showed nothing. A profile puts 42% in the copy inside `Gather`, which is plain cache misses, and 19% in
  matrix products.
- `AddExternalInitializers` looked like the way to hand the table over, but refuses a tensor that owns its memory.
  `AddInitializer` with a view shares it: the process peaks at 290 MB with the 256 MB table. It overrides by name, and we
  did not want to depend on the optimiser leaving that name's content alone, so only tensors that are read by nothing but
  `Gather` take this path.

## Failures

ONNX Runtime does not say which row failed, so a failed batch is run again one request at a time. A batch with a NaN
is treated the same, since padding may have caused it. At worst this adds the first row of the table to each request.
The runtime's messages quote the offending id, so its logging is off and the message goes only to the caller.

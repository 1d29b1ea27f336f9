# Keeping glibc's allocator

## The problem

`malloc` and `free` show in every thread of a gateway. Requests are allocated on one thread and freed on another, in
bursts that overflow glibc's small per-thread caches. A faster allocator looked like a gain for one line of CMake.

## Options

Commit `842eba3` for streams and a later build for unary calls, on 64 × 1 with 2M items at 25,000 requests/s, on eight
cores of a busy AMD EPYC machine. Each allocator is conda-forge's build, loaded with `LD_PRELOAD`, so none needed code.
CPU times moved by 15% between runs and showed nothing. The table has shares of the samples of gateway and generator.

| Allocator | Stream: allocator + page faults | Unary | Memory of a replica |
|---|---|---|---|
| **glibc 2.36** | 8.4 + 0.3%, 8.3 + 0.2% | 12.3 + 0.2%, 13.1 + 0.2% | 19 MB |
| jemalloc 5.3 | 6.0 + 1.1%, 6.0 + 1.6% | 7.4 + 1.4% | 22 MB |
| tcmalloc, from gperftools 2.18 | 8.7 + 0.3%, 7.2 + 0.6% | 10.9 + 0.2% | 23 to 25 MB |
| mimalloc 3.4, for `new` and `delete` only | not profiled | 11.3 + 0.7% | 55 to 58 MB |

The best saves about 1% of a gateway on streams and 4% on unary calls, and a gateway is a third of a request. Against
that, a node's memory check relies on `malloc_trim`, and the sanitizer builds need an allocator of their own. glibc stays.

## A replica's arenas

Three batches of 16,384 requests with a count of 2,000, on 100,000 items in 4 shards, took replicas past a memory limit
of 200 MB (`tests/test_replica_memory.py`). Single runs on a busy 32-core machine:

| Build | Highest peak of four replicas |
|---|---|
| `5724c97` | 1,500 MB |
| Bounded scanners, and a queue bounded in queries | 382 MB |
| The queue bounded in bytes too | 360 and 276 MB |
| The same with one arena | 134 MB |

Each scan thread had an arena, and each arena kept its own peak. One arena always is too dear. With 2M items on three
replica processes, offered 30,000 requests/s for 4 s, it refused 31% and 32% against 20%, and at 20,000/s the median
rose from 24 to 32 ms. So a replica has one arena for each 256 MiB of its limit, and only a tight limit makes threads share.

## Failures and wrong guesses

- We first blamed a replica's peak on its queue. The bound in bytes stays, since 16,384 costly queries could hold 590 MB
  of hits, but it did not bring the peak under the limit.
- This build of jemalloc does not export `aligned_alloc`. Asio takes its handlers from that and returns them with
  `free`, so the program crashed at its first timer. The figures are with a shim that calls `memalign`.
- We took the cost for glibc's. Three very different allocators leave most of it, so the way to cut it is to allocate
  less often.

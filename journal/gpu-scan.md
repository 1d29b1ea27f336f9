# An exact scan on a GPU

**The prototype in `experiments/gpu_scan/` has never run on a GPU, and nothing here is a timing.** It compiles, and its logic was checked on a processor.

## The method

Items are rounded to int8 in tiles of 256, sorted by length and by their largest coordinate. A pass over a 64th of them sets each query's threshold near the 14th best score.
The main pass multiplies on tensor cores, and keeps an item if its score plus a Cauchy-Schwarz bound on the rounding reaches the threshold. Lower bounds discard two thirds of those, and the rest are scored in float32.
A query is repeated if its 200th score is under the threshold or a list overflowed, so the sample decides only the cost. There is one `mma.sync` kernel and four with `wgmma`, and none spills registers in its main pass.

## What the data sheet allows

For 40M items on an H200, at 1,979 int8 TOPS and 4.8 TB/s:

| Queries in a pass | 16 | 64 | 128 | 256 | 512 | 1,024 |
|---|---|---|---|---|---|---|
| Least ms | 1.07 | 1.07 | 1.07 | 1.32 | 2.65 | 5.30 |
| Most queries a second | 15,000 | 60,000 | 120,000 | 193,000 | 193,000 | 193,000 |

So one card cannot serve 200,000 a second. Two would need 52% of their peak, and three 35%. A generation has 5.1 GB of codes and 20.5 GB of rows.

## What an emulator showed

On 20,000 to 60,000 items, all five kernels and both kinds of filter agreed with float64 brute force but for ties, also with forced repeats, negative scores, extreme scales and equal items.
The emulator had the same author as the kernels, and cannot show faults of memory ordering.
Only the test with rounding errors parallel to the query noticed a bound that was 30% too small. Gaussian data passed with no bound at all.

At 40M items, with plain loops in place of the scanning and encoding kernels, no answer was wrong and no query repeated. One of the reference's 204,800 items differed, by a score of 4e-8.

| Data | Queries | Kept by the bound, a query | Float32 rows |
|---|---|---|---|
| Reference | 1,024 | 1,599 | 540 |
| Gaussian | 128 | 2,134 | 934 |
| Log-normal lengths | 128 | 3,949 | 954 |
| 1,000 copies of each vector | 128 | 6,392 | 3,663 |
| A large common mean | 128 | 16,164 | 5,671 |
| With that mean taken off | 128 | 1,563 | 865 |
| A filter that passes 50% | 64 | 3,080 | 500 |
| 5% | 64 | 29,388 | 457 |
| 0.1% | 64 | 1,308,434 | 379 |

About 1,500 are left after the filter, so it has to be tested inside the scan. Near copies are dear: with a million of them, 5% of 256 queries had the crowd among their best,
and the two that were run each repeated and read 512 MB of rows. Equal vectors should be folded by the build.

| Variant, for 256 queries | Kept | Rows |
|---|---|---|
| A sample of 1/64, at rank 14 | 1,586 | 541 |
| 1/32, at rank 20 | 1,159 | 530 |
| 1/128, at rank 10 | 2,147 | 549 |
| Unsorted items | 1,857 | 675 |

Each of those ranks is too high about five times in a million. With perfect thresholds, scaled from part of the catalog for 64 queries, int8 keeps 305 items, fp8 1,051, and int4 191,000.
The first 95 principal axes keep 6,300, and the first 63 keep 274,000. Lengths rule out no tile of the reference, and 90% with log-normal lengths. With 10,000 clusters, centroid and radius rule out 11% of items for one query and none for 64.

## Shipping it

- CUDA 13.0's compiler and static runtime from conda-forge are 93 MB to fetch and 370 MB installed, under NVIDIA's licence. They build the prototype in 20 s with g++ 14.4, and need driver 580 or later.
- CUTLASS 4.3.5 (1.2 MB, BSD) would add little, since the work is in the epilogue.
- The static runtime adds 0.7 MB, and the prototype is 2.2 MB with code for sm_90a and sm_80 and PTX. Without a driver it starts, and `cudaGetDeviceCount` gives error 35. The stripped program, its libraries and etcd pack to 42.2 MiB.
- `wgmma` needs an H100 or H200. The `mma.sync` kernel compiles for A100, L4 and L40S, and has no filters. Two generations take 51 GB, so smaller cards need shards, or rows on the host at 276 kB a query.
- CI can compile the kernels, and test the bound and the repeats with plain loops. A replica should compare its card with the processor when it loads a generation.

It would stand behind `search/scan/back_end.h`. First run `probe.py` on a card: rate, latency, throttling, filters, rows on the host, a second generation and the PyTorch baselines are all open. Faiss GPU (135 MB) and cuVS (241 MB) have no experiment yet.

# Tuning ScaNN and Faiss as peers

> Except in the last section, genpin's figures here are of the calibrated search, which is gone.
> The last commit with the code, and with any experiment named here without a commit, is 5724c97.

A speed claim against a badly tuned peer is worth nothing. The question was what each library's search alone
costs when every one of 10,000 responses must reach a recall of 0.95, and when only the mean must.

## Results

CPU µs a request at each design's best settings. Faiss 1.16.1 and ScaNN 1.4.2, 2M items, seed 0, on six cores of
a 32-core AMD EPYC machine that was heavily loaded. The same search moved by up to 30% between repeats, so the
order within a third or so is noise. ScaNN's recipes are leaves, scoring (`ah2` is 4-bit codes for two dimensions
each) and options.

| Shards | Index | Mean 0.95 | Floor |
|---|---|---|---|
| 1 | Faiss `IVF4096,PQ64x4fsr,RFlat` | 239 | **1,555** |
| 1 | Faiss `IVF1024,PQ64x4fsr,RFlat` | **234** | 1,662 |
| 1 | Faiss `IVF4096,PQ64x4fs,RFlat` | 543 | 2,010 |
| 1 | Faiss `IVF4096,RaBitQfs,RFlat` | 1,593 | not reached with 9,600 re-scored |
| 1 | ScaNN `4000,ah2,soar,bf16` | 254 | 1,825 |
| 1 | ScaNN `4000,ah2,soar` | 274 | 1,980 |
| 1 | ScaNN `4000,ah2` | 254 | 2,041 |
| 1 | ScaNN `4000,ah1,soar` | 277 | 2,591 |
| 1 | ScaNN `4000,int8` | 553 | 10,600 |
| 64 | Faiss `PQ64x4fs,RFlat`, a full scan | 2,001 | **2,983** |
| 64 | Faiss `IVF256,PQ64x4fsr,RFlat` | **814** | 4,050 |
| 64 | Faiss `IVF64,PQ64x4fs,RFlat` | 1,114 | 3,654 |
| 64 | Faiss `IVF256,PQ64x4fs,RFlat` | 966 | 4,459 |
| 64 | Faiss `HNSW32` | 3,368 | 43,226 |
| 64 | ScaNN `256,ah2,soar` | 1,025 | 3,171 |
| 64 | ScaNN `256,ah2` | 1,036 | 3,632 |
| 64 | ScaNN `64,ah2` | 1,091 | 4,486 |

The HNSW run was stopped before its last batch sizes, so its points are not in `sweep.json`. ScaNN with 16,000
leaves had not finished building when the sweep was stopped, and was dropped. It might do better than 4,000.
Unsharded HNSW was not tried.

## What it shows

- At a mean of 0.95, about a quarter of responses are under 0.95, and the worst has 0.27 to 0.5.
- The floor costs a fixed-effort index about seven times the mean. Every query pays for the hardest one: Faiss
  probes 1,149 of 4,096 lists for the floor, and 40 to 72 for the mean.
- In 64 independent shards, no index reached the floor more cheaply than scanning every 4-bit code.
- SOAR cuts ScaNN's probes for the floor from 1,625 to 575, but its lists are twice as long, and the time
  hardly moves.

## Mistakes on the way

- The first sweep re-scored at most 2,400 items unsharded and 32 a shard. Its best floor settings lay on the
  first edge, and the sharded winners turned out to need 40 to 100. Both ranges were widened.
- It re-scored ScaNN only in bfloat16, which caps mean recall near 0.9975. Float32 was added in case that cost
  ScaNN the floor. It does not.
- It raised the probes one step at a time, and went on past the number of lists. The tuner now bisects on the
  hundred hardest queries so far, and runs all 10,000 only to confirm.

## Timing them in the same run as genpin

The figures above are from another seed and hour than genpin's, on a host whose speed moves by a third. Repeating the
winners beside genpin was too slow to be done, because each check of 10,000 queries was also its timing, and so took
20 to 40 s on one thread. Recall does not depend on threads or batches, so `compare` finds it on many threads, and
times only the settings that met a target, after all building has ended. The floor hangs on a seed's hardest query,
so the depth of re-scoring is tuned again as well as the probes. At 100,000 items the whole command took 129 s on
eight cores.

At 2M items it took five minutes. On a quieter machine and another seed, the peers' floor settings were 8 to 36% cheaper than in the table above, so the separate runs
had flattered us.

## In batches of 128, and at 40M

Earlier comparisons gave both sides batches of 1,000, which no cluster has. `alone` now takes `search_lab`'s items and queries, and both can be prompted to time again, so that they take turns.
[docs/performance.md](../docs/performance.md) has the figures. At 2M, genpin takes 3.6 times less than the best peer for the floor, and 1.7 times less for the mean.

**Faiss had been handicapped.** The OpenBLAS in its wheel does not know Zen 5, and ran SSE kernels. A profile of a slow brute force showed it. `run` now names the kernels.

The peers were not built on all 40M items, which take 20 GB for each copy. They got the 10M of 16 shards, were asked for the best 50 with a floor of 0.9, and their time was multiplied by four.
We expected that to be fair, since shards hold whole runs. Trying it at 2M, where the whole is known, showed that it is not. Faiss, in µs:

| | 2M, floor | 2M, mean | 40M, floor | 40M, mean |
|---|---|---|---|---|
| The whole catalog | 1,730 to 2,030 | 233 to 381 | | |
| A quarter, asked for its best 50 | 4,000 to 4,800 | 650 to 740 | 23,800 | 3,860 |
| A quarter, judged by its part of the whole's best 200 | 2,080 | 637 | 11,400 | 3,760 |
| genpin | 545 | 200 | 5,490 | 1,060 |

The third row is from a script that we did not keep, on 2,048 queries, and lets the worst lose 10 items within the quarter. A quarter's best 50 probably stand out less for a query whose runs lie elsewhere,
and each quarter pays for the deepest re-scoring that any needs.

So at 40M the floor probably costs Faiss 9,500 to 11,400 µs, **about twice genpin's, short of the three times that we wanted**. The mean probably costs it 1,300 to 2,000, or 1.2 to 1.9 times genpin's.
Only a run on the whole catalog would settle both. Each peer had one design there, of about 4,000 lists for the quarter.

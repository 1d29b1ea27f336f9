# A stolen core holds up one slice

## The problem

Every frame of a pass waits for each of its slices. With 7% of each of eight cores stolen, some core is away 44% of the time, and a round waits for the slowest of 16 replicas.
On separate machines at a low rate, a frame took 4.2 ms on the mean and 13 at p99.

## The design

A scanner counts a step for each tile. A thread that looks for work first looks for a slice whose count has stood still for 0.7 ms, or for half of a usual slice, and scans that again. One idle thread does so by the clock.
The first attempt to hand anything to a job is the only one that may. `ScanJob` checks that itself, so no scanner can count a hit twice. The other attempt stops at its next tile.
At most one slice in eight is repeated, since where threads lose their cores all the time, more scanning would not help.

| Option, not built | Why not |
|---|---|
| Repeating a slice that takes twice the usual time | With lists by language, one slice of a shard has seven times the work of another. |
| Reading the other thread's CPU clock | By our reading of the kernel, it goes on while the host has the core. |
| Dropping repeated ids from the reply | Limits, caps and counts of hits would all have to know. |

## Figures

`experiments/tail/stolen_test.cc` runs the real queue on five Zen 5 cores. Slices only spin for 0.6 ms, and a pass takes 4.2 ms. Each thread is pinned beside a thief that takes 8% in bursts of 5 ms on the mean. The host was crowded too.
Variants took eight turns of 0.4 s. These are a frame's ms.

| | p50 | p75 | p95 | p99 |
|---|---|---|---|---|
| A frame each ms, as it was | 6.3 | 10.4 | 17.9 | 28.0 |
| **With repeats** | 5.9 | 6.8 | 9.4 | 13.9 |
| Waking all threads at once, in place of one by one | 6.0 | 8.4 | 15.8 | 23.0 |
| Both | 5.7 | 6.6 | 10.6 | 18.3 |
| A frame each 10 ms, as it was | 6.8 | 10.4 | 18.6 | 25.0 |
| With repeats | 6.9 | 10.7 | 18.1 | 23.4 |

So a busy replica's p95 halves, which is about the slowest of 16. An idle one gains nothing, and was as slow without any thief. We put that down to waking halted cores. Waking all at once did not help there either, and was not taken.

**On one machine it gains nothing.** On 32 Zen 3 cores at 2M items with `--steal 5`, p99 was 29.5 ms with it and 27.8 without, which is within the noise. 1.5% of slices were repeated.
That thief takes 3 ms, which is about a slice there, and the kernel can move a thread away from it. We did not measure this change alone on separate machines.

## What is left

- An attempt that has handed over a hit is waited for. A scanner does that once it has 32 for each query, so at 2M items before the slice's end.
- A repeat can wait for something that the stalled thread was making for the whole job, such as the lists' scores.
- The thread that reads frames has no stand-in.

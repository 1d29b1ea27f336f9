# Where the milliseconds go

> Ticks and turns are gone: [architecture.md](../docs/architecture.md) has what replaced them.
> The last commit with the code, and with any experiment named here without a commit, is 5724c97.

## The problem

On separate machines, 200,000 requests/s had a median of 19 ms and a p99 of 41, while the processes used a tenth of their
cores. At 1,000,000/s p99 was 89 ms, and at 40M items 60. We did not know why, so the gateway now times each step
(`genpin_step_seconds`).

Every figure here is from one run of 4 or 5 s on small virtual machines, with the first index format. A repeat moved the median by
under 1 ms, and p99 by up to a half. The options are switches in `experiments/waves/ticks.patch`, which applies to commit 262eec8,
and `turns.patch`, which applies to 90ec292.

## The steps

Means in ms, with the 8 ms tick and all gateways in one turn:

| | Gather | Plan | Wait for the tick | Shards | of which in a replica | Merge | Client and back | Median |
|---|---|---|---|---|---|---|---|---|
| 3 gateways, 40,000/s | 1.7 | 0.9 | 3.8 | 4.9 | 0.7 | 0.2 | 3.7 | 15.3 |
| 15 gateways, 200,000/s | 1.4 | 1.3 | 3.6 | 11.8 | 1.6 | 0.4 | 4.0 | 22.3 |

Each gateway did the same in both rows. The 7 ms between them are fifteen frames, 450 kB, coming into a one-core machine at once.
That is also the likely cause at 1,000,000/s, where 25 gateways shared a turn.

## Three wrong guesses

- **Aligned ticks put two frames in a scan because the replica waits too little.** It was the clocks. These machines boot up to
  60 ms apart, and drift by 17 µs a second. With clocks kept together, three gateways gave 2.3 frames a scan in place of 1.0, and
  replicas took 87 µs a request in place of 108. Waiting 2.5 ms in place of 0.8 gave 2.9 frames and 83 µs, for 1.5 ms of p99.
- **TCP.** BBR, with clocks apart, gave a p50 and p99 of 15.4 and 23.7 ms where CUBIC gave 15.4 and 22.5. A frame fits the initial window, so slow start costs nothing.
- **The late answers follow CPU stolen from gateways.** This time none was stolen, and p99 was 40 all the same. No group ever
  took 15 ms to gather, plan or merge. The late answers came every 2.0 s, for 0.2 s, when all 217 machines each sent some 900
  packets of their own outside the tunnel. In a cluster of 258 that beat was gone.

## Ticks

| 3 gateways, 60,000/s | p50, ms | p99, ms | µs a request, gateway + replica |
|---|---|---|---|
| 8 ms; a group closes a third of a tick after it opens | 15.9 | 24.7 | 49 + 75 |
| **8 ms; the last group closes 1 ms before the tick** | 14.8 | 22.7 | 46 + 76 |
| 4 ms | 13.3 | 21.4 | 51 + 91 |
| **4 ms; the last group closes 1 ms before the tick** | 11.6 | 19.7 | 54 + 89 |

A fixed 1 ms does not suit a heavy tower, so the gateway uses its own p95 of planning. At 40,000/s, a 2 ms tick gave 11.5 and 20.0 ms
against 12.8 and 19.4 for 4 ms, for 15% more CPU. Sending second rounds at once, without a tick, gained
nothing (15.3 and 27.4 ms): only 0.4% of requests have one.

## Turns

| 15 gateways, 200,000/s | p50, ms | Shards step, ms | Queries in a scan | µs a request |
|---|---|---|---|---|
| All in one turn, 8 ms | 22.3 | 11.8 | 526 | 50 + 108 |
| The same, and replicas wait 2 ms | 23.2 | 12.7 | 703 | 50 + 105 |
| All in one turn, 4 ms | 17.9 | 9.4 | 291 | 56 + 118 |
| Spread over the three replicas, 8 ms | 18.3 | 8.5 | 235 | 51 + 116 |
| **Spread, 4 ms** (with 1% stragglers, and some minutes later) | 15.1 | 7.8 | 140 | 48 + 88 |

With three gateways, spreading gained 0.2 ms and cost 22% more in the replicas. So it starts at six. Gateways do not know of each
other, and random draws are uneven, so a replica numbers the busy gateways that it hears from. This replaced the cells of
[separate-machines.md](separate-machines.md).

## Long scans

Four shards of 500,000 items, on five one-core replicas each, stood in for a 40M catalog. 20 gateways sent 160,000/s, which kept
the replicas' machines about 60% busy.

| | p50, ms | p99, ms | Replica, µs a request |
|---|---|---|---|
| 8 ms, one turn | 34.1, 34.9 | 47, 50 | 53 |
| 8 ms, spread | 22.1 | 55 | 61 |
| 4 ms, one turn | 20.7, 21.6, 20.9 | 32, 50, 48 | 57 to 60 |
| 4 ms, spread | 18.6 | 48 | 66 |
| Each gateway on a phase of its own, and turns of 2 ms | 26.0 | 90 | 65 |
| **4 ms, one turn, and slower replicas lose turns** | 20.2, 20.7 | 34, 35 | 58 |
| The same, hedging 2 ms past p95 in place of 30% | 19.8 to 21.1 | 33, 36, 42, 72, 106 | 57 to 60 |

Past about 300 queries a scan gets hardly any cheaper, so scans of over 8 ms halve the tick. The tail belongs to the slowest machine:
with equal turns it was 90% busy and its host took CPU from it. We first took the earlier hedge for a gain. It tripled the hedges, on
replicas that had no time for them.

## One machine

We expected the burst of a wave to be what breaks latency near saturation, and staggering the shards to cure it. One 8-core
machine ran 16 × 3 replicas of 500,000 items, the gateway and the generator. p50 and p99 in ms:

| Requests/s | Machine busy | 8 ms, two runs | Shards staggered over 6 ms | 4 ms | Last group closes early |
|---|---|---|---|---|---|
| 130,000 | 77% | 13.8, 22.5; 13.4, 22.7 | 16.9, 31.5 | 12.9, 25.0 | 13.5, 22.9 |
| 160,000 | 90% | 23.0, 44.3; 23.8, 52.7 | 22.0, 45.6 | 38.4, 84.0 | 20.4, 36.6 |

Staggering gained nothing, and the short tick loses where CPU is the limit. So a gateway that is alone keeps 8 ms.

## Downloads

During a rollout's download, 7% of answers were late and one gateway gave 2,311 partial ones. Nodes copied from each other at full
speed, and we take it that frames queued behind the copies. A staged generation is now copied at 40 MB/s, and a frame that is
200 ms late is hedged whatever the budget says.

## What came of it

With these changes and the second index format, the 10-minute run had a p99 of 20.6 ms where it had had 40.9, on half the cores.
Replicas shared four-core machines this time, so not all of the gain need be ours.

Runs at 40M items and at 1,000,000/s were made on the way, and their records were lost before they were written up. We give no
figures for them. They led to three fixes: pacing the downloads, a longer wait for other gateways' frames where scans are long
(fb03fd9), and a hedge budget for each shard (1750300). Before that, one shard that fell behind drew the hedges that all 64 had earned, and
never caught up.

# Loading beside the scan

## The problem

On 32 Zen 3 cores the main job held 13,829 requests/s, which was 58% of the peak ([request-costs](request-costs.md)). Timelines showed that the late answers no longer came with the kill. They came while the replicas loaded.

## A low priority does nothing

Three loaders at nice 10 took a quarter of six Zen 5 cores, however long frames queued. A trace of the scheduler showed 2.2 scanning threads waiting for a core, on average, while a loader kept one for up to 46 ms.
A core that runs a loader is not idle, and the kernel is slow to move a waiting thread to such a core. At nice 19 the loaders did 1,443 pieces a second, against 1,522 at nice 10.

## Options

Switches took turns on 32 Zen 3 cores: 2M items with seed 771203, three replicas of four, 17,098 requests/s, and a load that never ended. Each had five windows of 0.8 s, whose answers were not checked.
A piece is about a millisecond of loading. `experiments/request_path/loading_switches.patch` applies to c63cc35, and `loading_first_series.patch` then gives this series' driver.

| | p50 and p99, ms | Late | Pieces a second |
|---|---|---|---|
| No load. One window had a hiccup, and the median window's p99 was 21. | 12.8, 34 | 0.6% | 0 |
| As it was | 15.4, 33 | 0.4% | 3,406 |
| **The loader rests once frames queue for 3 ms.** All rows below have this too. | 15.3, 25 | 0 | 3,234 |
| From 1 ms; from 6 ms | 14.9, 29; 15.4, 27 | 0.1%; 0 | 3,268; 3,284 |
| **Scanning threads yield after every slice, also during a load** | 13.9, 22 | 0 | 3,371 |
| The loader sleeps 0.2 ms after each piece, so that its core pulls a waiting thread | 14.2, 26 | 0.3% | 2,259 |
| Yields, and 12 scanning threads each in place of 10; 16 | 15.4, 32; 17.5, 33 | 0.2%; 0 | 3,108; 2,846 |
| Each replica has a thread pinned to every core | 25.9, 54 | 8.3% | 1,768 |
| The 30 threads are pinned to a core each | 13.2, 21 | 0 | 2,232 |
| 4.5 ms between batches in place of 3 | 18.1, 32 | 0 | 3,580 |

The rest costs a load nothing until frames queue, and is at most three times its work. The yields had been bounded for [B1360](bugs/B1360-loaders-take-most-of-a-busy-core.md), whose slices were far shorter than the kernel's turn.
Here a slice takes about 2 ms, and a thread that does not yield loses its core in the middle of the next. So the bound now holds only after slices of under 1 ms.
We first capped it at 1.5 ms for all slices. In a case like B1360's that gave 11 and 416 late answers against 56 and 75, which was not clearly safe.

Pinning did as well as yielding, but processes that share a machine would have to agree on their cores.

| Single jobs of 35 to 43 s, unchecked | Requests/s | Late | Worst window's p99, ms | `publish`, s |
|---|---|---|---|---|
| Neither change | 15,458 | 0 | 25 | 34 |
| The rest, with `publish` held to three threads | 17,098 | 0.37% | 38 | 41 |
| The rest, and yields at least every 1.5 ms | 17,500 | 0.04% | 32 | 37 |

**The first row shows that much of the earlier miss was the measurement's.** 15,000/s had failed once, with 1.5% of the time stolen, and no rate was tried again. That row does have a cheaper load: Eigen's conversion to doubles had taken 15% of it, and a plain loop takes about 3%.

We expected the checks of `publish` to overload the machine, as they do on six cores. On 32 they take under three cores, and made few answers late. Its threads are unchanged.

## The peaks that agreed

Three peaks had been 23,788, 23,781 and 23,781 a second. No search sets that figure: it counts the answers to a fixed overload, from a generator with no fixed seed.
Eight windows of 2 s now gave 21,852 to 25,226, with a mean of 23,750 when 30,000 were offered and 23,760 when 34,000 were. So the cluster sets it. The close agreement of single windows did not recur, and we found no cause for it.

JSON's 60% was partly the method's. Its first two seconds answered 16,299 a second, and the later ones 17,848 to 18,753. A peak is now counted after four seconds.
Its port takes 92 to 114 µs a request there, and the load generator 115 to 131 on the same cores. Both profiles are flat, and neither was changed.

## The gateway

| Change | Where | Before | After |
|---|---|---|---|
| On shared cores, batches are 0.4 patiences apart, not 0.25 | Zen 3 at 12,000/s, on two machines, with the gap fixed at 2.5 ms: µs a request | about 207 | 180 |
| The weights of the sample's finds lie in huge pages, and are read a step after they are asked for | Zen 5: visiting tiles and testing rows, µs | 28.2 | 22.3 |
| The same, with a `count` of 2,000 | | 97 | 80 |
| Exclusions are chained, not put in a hash set | Zen 5, 5,000 of them: making and using it, µs | 82 | 47 |
| Groups go by the catalog's size too | See below: p50, ms | 7.7 | 7.1 |

The Zen 5 rows are single profiles of two gateways that served side by side. The first row spreads a group's fixed cost, and does not remove it. p50 and p99 stayed at 11 and 17 ms.
Groups of 12 in place of 25 cost 28 µs a request more at 17,800/s, and groups of 64 with 4.5 ms between batches 26 less, for 4 ms of p50.

On Zen 3, eight ways to order and repeat the sample's prefetches gave 179 to 190 µs, so the second row gains nothing there. A search reads 719 rows in 30 tiles, and only reading less would help.
A bolder first guess at the threshold, of 1.75 deviations in place of 1.5, read 641 rows, and one of 2 read 731. That optimum is this catalog's, so we left it.

**A gateway had priced every threshold at 30 µs.** At 40M items one takes about 170, so one worker planned a batch of 11 while three stood idle. Groups are now of 0.75 ms, and at least four requests.
We emulated that at 2M items, with the patience of 40M, 3.2 ms between batches and a gateway on three cores. p99 did not change, and the gateway's CPU rose from 147 to 173 µs. Groups of 6 and 3 gave the same p50 as 4.

## All changes together

[performance.md](../docs/performance.md#the-main-job) has three checked turns of 54c4ea6 and 0.5.0 on a fresh seed. That commit also has other changes to the scan and to overload.

| | Measured | Wanted |
|---|---|---|
| The sustained rate: 16,134 against 9,207/s | 1.75 times | 2 |
| As a share of the peak | 72% | 60% |
| The gateway at 12,000/s, and at the peak | 0.68, 0.65 | 0.7 |
| The gateway at 200/s | 1.3 | |
| JSON's share of the streams' peak | 78 to 90% | 70% |
| 192 processes, in two turns | Not sustained at 46% of four hosts' rate | 50% |

17,500/s had held in the single job above, and now missed with a p99 of 41.0 ms in its worst window. The peak was 6% lower than in the first series, on another machine and seed. We did not isolate that.

With 1% of replies 100 ms late, on six crowded Zen 5 cores with 600,000 items, two runs had a p99 of 5.6 and 7.8 ms at 200/s, and of 13.7 and 11.4 at 4,000/s. One of 0.5.0 between them had 5.4 and 14.2.
The first had 64 answers over 40 ms at 4,000/s, and the others none.

## Loads on a shared host (03a825c)

This entry was written later, from the commit and its author's note. It answers the first and the third point below, and was never timed as a whole.

- A node keeps its turn on the host until it has loaded, and rests between copies from peers.
- A node reads `smaps_rollup` again only once a cheap figure has moved by 2%.
- A gateway may gather a batch for up to 8 ms if its replicas share cores.
- On a busy host `publish` takes a third of the idle cores, so it may need more than 45 s there.

## What is left

- **192 processes** still miss, also now that they hold [only 192 copies](bugs/B1540-benchmark-of-192-processes-held-768-copies.md). We have no timeline of that layout. A host's four turns end when a node has fetched, not when it has loaded, so we suspect that too many load at once.
- Four or five of 32 cores are idle at 17,500/s, while scanning threads wait for one. More threads made the tail longer.
- Each node reads `smaps_rollup` to learn its memory, which walks its pages. With 192 processes that took a fifth of a core.
- The Python client was not changed. [interfaces](interfaces.md) has its cost, most of which is gRPC's own.

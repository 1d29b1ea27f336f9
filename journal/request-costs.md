# Where a request's time goes in a serving cluster

## The problem

The scan alone had become 1.27 times cheaper than 0.5.0's, and the cluster's peak had not risen. A gateway cost 10 to 45% more than 0.5.0's ([main-job-tail](main-job-tail.md)).

## The account

These are µs a request by thread, with 2M items on four replica processes and one gateway. The first two columns are of 4fb23a0 on seven crowded Zen 5 cores. The others are of e0e81a6, which has the first four changes below, on 32 Zen 3 cores with seed 3317021.

| | Zen 5, 5,000/s | At its peak of 10,500/s | Zen 3, 12,000/s | At its peak of 20,300/s |
|---|---|---|---|---|
| Scanning threads | 935 | 410 | 1,874 | 1,240 |
| The scan alone, in passes of 128 | 358 | 358 | 1,070 | 1,070 |
| Replicas' threads for frames | 65 | 24 | 26 | 13 |
| Workers, which mostly search the sample | 77 | 66 | 130 | 114 |
| Towers | 46 | 41 | 35 | 28 |
| Lanes, with their merges | 58 | 31 | 57 | 34 |
| The port and the clock; on Zen 3, the port and the load generator | 26 | 14 | 37 | 23 |
| Idle | 162 | 37 | 490 | 120 |

So at the peak a replica adds a fifth to the scan alone, and the gateway a sixth to a third to that. Below the peak, the scanning threads spend what is spare on small passes.

## Each change by itself

On the Zen 5 cores. Two gateways took turns on the same replicas, or variants took turns query by query within one.

| Change | Before | After |
|---|---|---|
| [Small towers run without ONNX Runtime](small-towers.md): the towers | 34.7 | 19.3 |
| The sample's codes and rows are fetched with `prefetcht0`, not `prefetcht1`: its search | 54.6 | 38.8 |
| And two tiles ahead, not one. Four gained nothing, and no fetching of codes at all cost 6. | 38.8 | 38.6 |
| A tally passes at once if it lies under an envelope of those that have: `LossBound`, in single profiles | 7.3 | 1.4 |
| [Replicas answer from the scanning thread](wide-rows.md): their threads for frames at 5,000/s, not in turns | 65 | 41 |
| Batches twice as far apart, groups of up to 32, and sorting words of 32 bits: the gateway at 8,000/s | 130 | 116 |
| Of that the workers, where only the sort and the groups could show | 53.8 | 52.4 |
| Exclusions hardly count toward a group's size, and those three: the gateway, with 5,000 exclusions at the peak | 509 | 299 |
| The same build with a `count` of 2,000 | 434 | 386 |

With long exclusion lists each request had been a group of its own. Their peak rose from 7,700/s (7,420 to 8,290) to 9,340 (8,760 to 9,610). Building their hash set still takes 65 µs.

We expected the sample's search to wait for memory's latency, and a deeper pipeline to cure that. It gained nothing, and the kind of prefetch, which we varied only in passing, gave it all.
A search reads 1,200 lines of codes and 700 rows, of which 250 pass, for about 60 finds. At 6 ns a line, only reading less can gain more.

## Switches on 32 Zen 3 cores

`experiments/request_path/cost_switches.patch` applies to e0e81a6. Its switches took turns every 1.2 s, three or four times each, with 0.3 to 5% of the time stolen. Answers were not checked.

| Four replicas at 12,000/s | Gateway, µs | p50 and p99, ms | The peak, a second |
|---|---|---|---|
| None | 241 | 11.7, 21 | 20,300 |
| **2.5 ms between batches**, or 4 at the peak | 217 | 12.0, 19 | 21,600 |
| **That, and groups of 32** | 197 | 12.9, 21 | 20,900 |
| One lane in place of four | 230 | 12.3, 22 | |
| Workers merge, and lanes never | 239 | 10.8, 25 | |
| Turns of 3 ms for the gateway's threads | 233 | 10.8, 19 | |
| Seven scanning threads in place of eight | 233 | 10.7, 18 | 21,300 |
| That, and four cores for the gateway alone | 226 | 11.4, 21 | 20,300 |
| Scanning threads at a niceness of 5 | 242 | 11.5, 22 | 20,300 |

We had blamed the gateway's cost on caches that the scan empties. Cores of its own saved 3%, so it is the shared cache and memory, or nothing.
Larger batches and groups are kept only where replicas share their cores. A gateway on a machine of its own has no use for the CPU, and the waiting would add to its tail.

| Three replicas of four at 13,900/s | Hedges | p50 and p99, ms |
|---|---|---|
| Eight scanning threads each | 10% | 14.8, 73 |
| Nine, **ten**, and twelve | 9 to 10% | 14.1, 41; 14.2, 36; 13.9, 31 |
| Ten, and groups of six | 11% | 12.4, 40 |
| Ten, and no yield after a slice | 11% | 18.0, 36 |
| Ten, and **hedges 20 ms later** | 0 | 11.7, 21 |
| On another cluster with slices of half the size: eight, ten, and ten with later hedges | 9%, 9%, 0 | 13.7, 30; 13.1, 25; 11.3, 21 |

**So hedges still made the tail after a kill,** where four replicas had 1%. Replicas counted as pooled, and so were hedged 4 ms later, only if they could fill their cores. Three of four could not.
That test is now used only for what it was meant for, whether copies stand by. On the Zen 5 cores at 9,000/s, hedges after a kill fell from 7.3% of frames to 1.5%; p99 was too noisy there to show anything.
`cluster up` also gives its replicas a quarter more threads.

## All changes together

[performance.md](../docs/performance.md#the-main-job) has three turns of e230597 and of 0.5.0 on Zen 3. That commit also has other changes to the scan, to hedging and to admission, so the gain is not these alone.

| | Measured | Wanted |
|---|---|---|
| The sustained rate: 13,829 against 8,678/s | 1.59 times | 2 |
| As a share of the peak | 58% | 60% |
| The gateway at 12,000/s: 208 against 259 µs | 0.80 | 0.7 |
| The gateway at 200/s: 1,055 against 933 µs | 1.13 | |
| JSON's share of the streams' peak, in one run | 60% | 70% |

Both builds missed their highest rate in a run with over 1% stolen, and held the next with next to none. So both limits may be higher.
The three peaks were 23,788, 23,781 and 23,781/s, where 0.5.0's differed by 15%. We did not find why they agree so closely, and the method should be checked before that figure is relied on.

With 1% of replies 100 ms late, e7983ba and 0.5.0 took three turns on seven Zen 5 cores, with 600,000 items and seed 77123. p99 was 5.6 to 5.9 ms against 4.6 to 6.4 at 200/s, and 11.7 to 14.5 against 12.7 to 14.5 at 5,000/s.
An earlier series ran beside the test suite, and both builds were then overloaded at 5,000/s.

## What is left

- **192 processes** were not run through the main job again.
- **Cores stand idle while scanning threads wait for one.** On Zen 3, 2.5 of 32 were idle at the peak, and 5 to 7 below it. On the seven Zen 5 cores, 2.8 scanning threads were runnable but waiting, on average, with about one core idle. Pinning each thread to a core was not tried on one machine.
- A gateway still switches about ten times for each group. Asio also wakes a loop while it holds the loop's lock, which can cost two switches for nothing.

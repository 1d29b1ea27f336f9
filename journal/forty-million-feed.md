# A feed over 40M items on separate machines

## The questions

One machine of 32 cores holds one copy of the catalog, shares its cores among all roles, and has no network. A feed's replies are ten times a plain request's, so it cannot tell us these.

1. **What limits a quarter of the fleet at a quarter of the load: the replicas, the gateways or their network?** The smallest true slice is 48 replicas of eight cores in rows of 16, and 14 gateways of four, at 25,000 requests/s.
   From the search alone we expect replicas of Zen 5 to need about half of their cores. We expect the gateways to be full, since each must plan 1,800 requests a second and take in 125 MB/s.
2. **What do the feed's writes and a rollout add,** with 62 nodes that follow the item log?

Exports, indexes and the store are made ready on five machines before the others start.

## The first slice

Every machine was Zen 3, which has only AVX2, where the plain target was met on Zen 5. Their hosts stole 4 to 8% of the replicas' time, and 30 to 50% from some. The commit was 09ee04f4, the index had no lists by language, and 1% of replies were 100 ms late.

**Its requests were not quite a feed's.** They were made with NumPy 2.5 and the catalog with 2.4, whose binomial draws differ. So a quarter of the liked items were unknown, and the seen lists missed the users' best, which can only have made them cheaper. `operate.py feed` now refuses such a pair.

| Offered | Change | Answered | p50, p99 in ms | Queries in a pass | A frame, a round: mean ms | Replicas' CPU, ms an answer | Gateways': process, tunnel |
|---|---|---|---|---|---|---|---|
| 3,000 | With writes | 2,970 | 23, 62 | 4 | 4.2, 18 | 82 | 2.7, 3.1 |
| 4,000 | For 150 s, with writes and a killed replica | 3,960 | 24, 72 | 6 | 4.8, 19 | 70 | 2.6, 2.7 |
| 8,000 | | 6,490 | 46, 130 | 13 | 7.6, 41 | 45 | 2.3, 1.8 |
| 16,000 | | 6,370 | 35, 86 | 12 | 6.9, 29 | 46 | 2.2, 2.0 |
| 12,000 | Queueing for 40 ms, and 6 ms between batches | 11,660 | 110, 293 | 42 | 20, 100 | 27 | 1.8, 1.1 |
| 25,000 | Queueing for 40 ms | 11,910 | 125, 273 | 48 | 24, 109 | 26 | 1.9, 1.2 |

`experiments/fleet_knobs/` has the patch for the last two. The long run's 1,979 checked answers were right, with a worst recall of 0.9975.

- **We had expected the gateways to be the limit, and it was the replicas.** Their CPU fits 290 ms a pass over the catalog, and 20 ms for each query in it. The target leaves 15 ms for both. Looks were 43% of the scan in passes of 12, and rows, exact scores and judging under 8%. At 2M items it is the other way round.
- **Admission chose the worst of both.** It refused until passes were small, which halved the answers, and those were still late.
- **A round takes four times a mean frame,** at any load. The median host took 7 ms for a frame and the worst 25.
- **The tunnel costs by the packet,** and a gateway sent about 5,500 frames a second whatever the load.
- **The writes swamped the store,** through [B3149](bugs/B3149-each-takedown-read-every-id.md). So the `publish` of that run never staged, 442 writes failed, and the second question stayed open. The store's machine had only two cores.

## The second slice, and the whole

**With lists by language and the changes that the first slice led to, what does the quarter answer, and does a rollout go through beside the writes?** Then the whole fleet runs once, to show where its time goes: three copies cannot tell how twelve share the work of slow hosts.

These machines were Zen 4, with 10 to 14% of their time stolen. The commit was 9c2eeb97, and the requests were a true feed's.

| Fleet | Offered | Answered | p50, p99 in ms | Queries in a pass | A frame, a round: mean ms | Replicas' CPU, ms an answer | Gateways': process, tunnel |
|---|---|---|---|---|---|---|---|
| Quarter | 12,500 | 12,450 | 36, 100 | 16 | 4.6, 27 | 19 | 1.4, 0.9 |
| Quarter, with writes | 25,000 | 14,200 | 43, 99 | 19 | 5.2, 32 | 19 | 1.4, 0.8 |
| Whole | 100,000 | 71,500 | 44, 101 | 30 | 5.9, 31 | 15 | 1.3, 0.7 |
| Whole, the second generation | 100,000 | 65,200 | 46, 108 | 27 | 5.6, 29 | 16 | 1.4, 0.8 |
| The same | 20,000 | 20,000 | 25, 81 | 6 | 2.7, 18 | 34 | 2.0, 1.8 |

The processor, the index and the code all changed since the first slice, so this does not tell what each gained. Twelve copies answered a quarter more for each core than three.
Only the second generation had [the bolder bars](bolder-bars.md). They showed no gain, but by then there were 60,000 uploads, one replica fewer, and more time stolen from gateways.

The quarter did not predict success, and we ran the whole for [its table](first-feed-fleet.md), which has the long run. The writes no longer troubled the store, whose machine now had eight cores and used one or two.

Two smaller things showed. Replicas that read the store through another address warned for a moment, as they joined, that it was a copy. And when 144 replicas joined at once, some loads timed out on the store and were tried again. All were ready after about a minute.

## The release's runs

These have a seed that nothing was tuned on, 7667351. Their questions come first.

1. **Do narrower rows shorten the tail?** With 8 sets a request waits for half as many hosts and a gateway sends half as many packets, but a pass takes twice as long. One machine has neither the tunnel nor the hosts that lose their cores. The quarter answers this.
2. **What rate does the whole fleet sustain with the release's code, and do 200,000 plain requests a second still hold,** on all of it and on half of its replicas?

Every machine was Zen 5, and taken as it came. The index had lists by language unless a row says otherwise. The quarter's machines were given back before the whole fleet's were taken, to save their cost meanwhile.

### The width of a row

These are all trials of the quarter, at b0088471, of 10 or 15 s without writes. Their answers were not checked. The hosts stole 3 to 7% from replicas, and 5 to 11% from gateways.

| Sets | Offered | Over 40 ms | p50, p99 in ms | Queries in a pass | A frame, a round: mean ms | Replicas' CPU, ms an answer | Stolen from the load: all, the worst host |
|---|---|---|---|---|---|---|---|
| 16 | 5,000 | 0.6% | 14, 36 | 4 | 1.4, 9 | 28 | 5%, 12% |
| | 15,000 | 2.7% | 22, 48 | 14 | 2.7, 15 | 14.5 | 6%, 22% |
| | 25,000 | 31% | 34, 83 | 31 | 4.6, 25 | 10.6 | 4%, 8% |
| 8 | 15,000 | 7.4% | 20, 72 | 11 | 3.7, 13 | 17.2 | 15%, 58% |
| | 25,000 | 20% | 30, 123 | 24 | 5.6, 20 | 12.0 | 13%, 50% |
| 4 | 15,000 | 2.2% | 20, 46 | 9 | 5.7, 14 | 18.4 | 8%, 32% |
| | 18,000 | 1.8% | 20, 44 | 12 | 6.3, not kept | 16.4 | 5%, 20% |
| | 25,000 | 9.7% | 26, 62 | 19 | 7.8, 19 | 12.7 | 11%, 33% |
| | 25,000 | 6.9% | 26, 55 | 18 | 7.6, not kept | 12.9 | 5%, 22% |

None refused a request. The second and fourth trial of four sets had [another rule for hedges](hedging-on-crowded-hosts.md) on half of the gateways, which changed nothing.
We had expected a pass to take four times as long in four sets, and so to gain nothing. It took about twice as long, and the round was shorter. So the whole fleet had four sets, although the quarter did not predict success.

### The whole fleet

The commit was feda25ed. [The long run](where-the-time-goes.md) has an entry of its own. Only the runs with a cutover were checked, and all passed.

| Traffic | Sets | Offered | With | Over 40 ms | Refused | p50, p99 in ms | Replicas' CPU, ms an answer | Stolen: replicas, gateways, load |
|---|---|---|---|---|---|---|---|---|
| Feed | 4 | 40,000 | | 2.0% | None | 18, 47 | 23 | 4%, 8%, 10% |
| | | 70,000 | | 5.4% | None | 23, 59 | 16.4 | 4%, 7%, 10% |
| | | 100,000 | | 12% | None | 27, 67 | 12.6 | 5%, 6%, 9% |
| | | 100,000 | 215 s, writes, a `publish` and a kill | 35% | 0.82% | 35, 117 | 12.5 | 6%, 7%, 13% |
| | | 15,000 | | 0.96% | None | 13, 40 | 37 | 3%, 5%, 6% |
| Plain | 4 | 200,000 | 100 s, a rollback of 88 s and a kill | 8.4% | None | 23, 64 | 6.3 | 5%, 7%, 10% |
| | 16 | 200,000 | 60 s, a rollback of 26 s and a kill | 5.5% | None | 24, 64 | 5.7 | 5%, 6%, 5% |

**Plain requests did not hold 40 ms,** where [an earlier release](forty-million.md) had a p99 of 33. That index had no lists by language and no additions, and its hosts stole less.

### Half of the replicas

The brief's rate on 768 cores is far off. These plain trials had 93 replicas in 16 sets of five or six, since three had been killed, and all 56 gateways.

| Index | Offered | Answered | Over 40 ms, of those offered | p50, p99 in ms | A frame: mean ms |
|---|---|---|---|---|---|
| By language, while copies still moved | 200,000 | 84,000 | 13% | 35, 83 | 6.7 |
| | 100,000 | All | 61% | 45, 119 | 8.5 |
| By language | 100,000 | All | 41% | 37, 125 | 7.4 |
| | 200,000 | 96,000 | 14% | 35, 82 | 7.1 |
| Without `--partition-by`, through its own cutover | 50,000 | All | 1.2% | 18, 42 | 2.8 |
| Without `--partition-by` | 100,000 | All | 5.0% | 24, 55 | 4.6 |
| | 200,000 | 114,000 | 20% | 36, 87 | 6.7 |

So lists by language cost plain requests 1.19 times at the peak, and much of their tail. Replicas were at most 79% busy in overload. Frames took twice as long on the slowest tenth of hosts as on the median one, so we think that the weakest set was full.
An earlier release had a p99 of 35 to 40 ms at 100,000 on 96 replicas. We cannot tell how much of the difference is the machines, the three missing replicas or the code, since the two never ran on the same fleet. The whole fleet did not run plain requests without those lists.

That `publish`, into an idle cluster of 16 sets, took 100 s. The rollout was 31 s of that, and it then waited for requests to try.

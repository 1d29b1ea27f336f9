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

The quarter did not predict success, and we ran the whole for [its table](where-the-time-goes.md), which has the long run. The writes no longer troubled the store, whose machine now had eight cores and used one or two.

Two smaller things showed. Replicas that read the store through another address warned for a moment, as they joined, that it was a copy. And when 144 replicas joined at once, some loads timed out on the store and were tried again. All were ready after about a minute.

## The release's runs

These have a seed that nothing was tuned on, 7667351. Their questions come first.

1. **Do narrower rows shorten the tail?** With 8 sets a request waits for half as many hosts and a gateway sends half as many packets, but a pass takes twice as long. One machine has neither the tunnel nor the hosts that lose their cores. The quarter answers this.
2. **What rate does the whole fleet sustain with the release's code, and do 200,000 plain requests a second still hold,** on all of it and on half of its replicas?

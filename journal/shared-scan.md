# When a replica scans

> This design is gone: see [circular-scan](circular-scan.md). The last commit with its code is 3368a36.

## The problem

A scan's cost is mostly fixed. One query alone took 6.9 ms of a core at 2M items, 8 took 3.9 ms each, 32 took 2.8, 128 took 1.2 and 400 took 0.66
(`experiments/search_lab`, 28 cores of a shared virtual machine). So all gateways' queries must meet in one scan. The first release arranged that with
ticks on the wall clock, turns, seats and a linger at the replica ([latency.md](latency.md)). At 40M items that held 40 ms only to about 25,000 requests/s, and
failed at 29,000 with most cores idle, where the tick doubled. At 200,000/s a request waited 4 ms for its tick and 43 at the shards, though a frame took 11
in a replica: it waited behind a whole pass, and every thread read the shard again.

## Options

| Option | Outcome |
|---|---|
| Ticks, with the interval from measured cost | Not built. It keeps the clocks, and a frame still waits for the pass before its own. |
| One cursor that goes round all runs | Not built. A hedge names runs that this replica does not otherwise scan, and a rollout brings a second generation. Each would need a ring of its own. |
| **A waiting list for each run, due one period after its last scan** | Under load it is the cursor. A run that nobody has asked for lately is due at once, so idle replicas, hedges and new generations need no rule. |

Urgent frames have lists of their own. If they made the ordinary list due, each further round would cost the replica a whole extra revolution.

The period is 12 ms. With 1% of replies late and 128 replicas, about one round in forty needs two hedges in a row, and those have to fit in 40 ms as well.
That is arithmetic; no other period was measured. The period follows the rate of queries and not the measured cost, which would need the cost of sharing
at depths that the replica is not running at.

## Wrong guesses

- **Pace only from 1,300 queries a second.** That came from a lone query costing five times a shared one. It cost ten. Pacing now begins at 330 and is full at 2,700.
- **Lower the scanning threads' weight, so that the network thread never waits.** Beside other programs in one cgroup they then lose most of their cores. The one
  comparison was inconclusive (p50 25.5 ms with it and 21.4 without, at 16,000/s, under unlike outside load), and we kept the ordinary weight. The network thread asks for short turns.

## Figures

500,000 items, 16 × 3 in three processes, with the gateway on the same eight cores. Single runs of 5 s, while other work kept the machine's load average over 30.

| Requests/s | p50, ms | p99, ms | Replicas, µs a request |
|---|---|---|---|
| 100 | 2.9 | 5.1 | 4,125, with their idle work |
| 2,000 | 11.0 | 17.0 | 1,221 |
| 8,000 | 15.7 | 28.7 | 465 |
| 16,000 | 21.4 | over 46; 3% missed a 50 ms deadline | 320 |

Other runs at 8,000/s had a p99 of over 43 ms. A thread that loses its core in the middle of a run holds up every frame that waits for it, so the tail follows
the machine's other load closely. On one machine, reading 2M items' signatures is itself bound by memory, and more threads do not shorten a revolution.

## Takedowns

Each shard keeps a mask for the two newest versions of the list. A frame gets one only if it names exactly that version: a newer mask could hide an item that the
gateway still counts as eligible. With 90% of the catalog taken down, a query scored 6.5 items of a run in float32, against 3.8 with none. The gateway's cost about
doubled, as its sample has no mask. Under the first release, taking down 3.6% of the catalog refused 90% of all traffic.

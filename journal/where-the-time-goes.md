# Where the time goes

This is the main job at full size: 100,000 feed requests a second over 40M items, on 192 replicas of eight cores in four sets and 56 gateways of four. The commit was feda25ed and the seed 7667351. The machines were shared Zen 5 ones, and 1% of replies were 100 ms late.
The run lasted 215 s, with the writes, a `publish` from 1 s and a replica killed at 90 s. [The other trials](forty-million-feed.md#the-releases-runs) have their own entry, as does [the first fleet](first-feed-fleet.md), and `bench/hosts/operate.py report` gives the figures.

## The table

| | Took | Limit | Half, 90%, last | What the machines did | Why the last were last |
|---|---|---|---|---|---|
| **Answers a second** | 99,100 of 100,000 | 330,000, as far as the replicas go | | Replicas: 76% computing, 10% in the kernel, 6% stolen, 8% idle, no disk. Gateways: 36% computing, 29% in the kernel, 7% stolen, 28% idle. | Admission refused 0.82%, mostly while gateways loaded. |
| **A request** | 35 ms at the median, 117 at p99 | 12 ms | See the steps below | The same | Waiting for a hedge, then for a second pass |
| A frame in its replica, by host | 10.3 ms | 6.3 ms | 10.3, 11.5, 15.5 ms | | Two of the last three had 33 and 42% of their time stolen. Over all hosts that correlates by 0.42. |
| A request in its gateway, by host | 33 ms | 10 ms | 33, 37, 45 ms | | Slower machines: 42 to 50% stolen, and 0.81 |
| A load host's own p99 | | | 95, 119, 557 ms | 26% busy, 13% stolen | The last had 43% stolen. Those with under 8% saw 90 to 92 ms. |
| **The rollout** | 216 s | About 60 s | | | |
| Checks, and the tower's upload | 40 s | 8 s | One machine | 6 s trying the tower, 17 s of checksums, and 12 s for the pair, the fit and the upload | |
| From staging until a gateway is ready | 55 s | 25 s | 47, 50, 55 s | 72% busy, where serving alone took 63%. 0.2% waiting for disks. | Hardly any tail. Stolen time explains little (0.36). |
| Until a replica is ready | 172 s | 45 s | 142, 164, 172 s | 87% busy, where serving alone took 84%. 0.1% waiting for disks. | Each takes 16 shards one after another, and rests between them. Stolen hosts were sooner (-0.34), perhaps since they get fewer requests. |
| The trial and the fence | About 13 s | 7 s, for permits to run out | | Serving | They began without the last replicas. |

| A request's steps, in ms | Gather | Look-up | Tower and plan | Join a batch | Until the hedge | Network | Replica | Merge | Later rounds |
|---|---|---|---|---|---|---|---|---|---|
| The mean | 3.4 | 0.8 | 2.2 | 1.7 | 1.5 | 7.5 | 15.4 | 0.6 | 0.1 |
| The slowest 1% | 10.1 | 8.6 | 3.3 | 2.7 | 23.0 | 12.0 | 16.6 | 0.8 | 3.4 |
| The mean, without writes or a rollout | 1.8 | 0.5 | 1.9 | 1.2 | 1.1 | 5.8 | 11.8 | 0.4 | 0.1 |

The hedge, the network and the replica are those of the reply that came last.

| Part of the run | Over 40 ms | Refused | The median second's p99 |
|---|---|---|---|
| 10 s before it, without writes | 12% | None | 67 ms over all |
| While `publish` checked | 21% | 0.4% | 71 |
| While gateways and replicas loaded | 60% | 2.6% | 123 |
| The 10 s after the kill | 35% | 1.3% | 195 |
| While only replicas loaded | 31% | 0.15% | 106 |

The commit came 3 s before the load ended, and the acknowledgement 3 s after it. So the run shows little of the new generation: 244 of the 9,997 checked answers.
All 21,490,938 requests kept the cutover, and none was answered in part. The worst checked answer had a recall of 0.9975.

**Uploads missed their 10 s:** the median was served after 8.5 s, and p99 after 54. No write failed, and no replica was more than a position behind at the end. But the log gained only a position a second, and a change of attributes took 11 to 23 s.
One machine with etcd and a controller had two cores, of which 1.5 were busy and 0.3 stolen. We suspect that, and did not test it. The first fleet served 99% within 3.6 s.

## How the limits were counted

They are arithmetic, for this design and not for any. The costs of a line, a row and a stream were measured apart, on crowded Zen 5 cores.

- **A pass** streams 1.28 GB of codes. At 6.5 GB/s a core that is 200 core-ms, or 6.3 ms on the 32 cores of one copy. Passes of a few queries skip some lists, and took 3 to 4 ms.
- **A query** reads 1.66M cached lines at 0.45 ns, tests about 40,000 rows at 20 ns, and scores 5,000: 1.8 ms. With 70 queries in a pass, an answer takes 4.7 ms, and 1,536 cores give 330,000. We measured 12.5 ms, in passes of 24, where the same count gives 10.1.
- **A request** needs two round trips of 2 ms, a pass, and about 1 ms of its gateway.
- **A rollout** reads 16 GB once on the publisher at 2 GB/s. The store gives the first copy at 1 GB/s. A replica takes its 4 GB, and a gateway its 1.1, at 125 MB/s.

So the replicas' CPU is within 1.3 times of the limit for passes of that size, and 2.7 times of that for full ones. The median request and the rollout take 3 and 3.6 times their limits.

## What stands in the way

1. **Replicas have no room for a second try.** One request in 25 meets a late reply. Its hedge leaves after 18 to 23 ms and needs another pass, so it is nearly always late. [Hedging sooner](hedging-on-crowded-hosts.md) lengthens everybody's passes.
   Only a cheaper pass helps both, and at a given latency most of a pass is streaming the codes. [Reading half of them](half-the-scan.md) did not pay.
2. **Hosts that lose their cores.** At 15,000 a second, with replicas 38% busy, 0.96% were still late at the clients, where the gateways' own p99 was 27 ms. We have had no unshared machines.
3. **Gateways that load together.** [Passing files on](rollout-waits.md) cut their time from 114 s to 55, and made those seconds the worst of the run. Their rate could be lower where replicas take longer anyway.
4. **Narrow rows trade the rollout for the tail.** Four sets have a third as many late answers as 16, and each replica fetches four times as much.

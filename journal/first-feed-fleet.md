# Where the time went on the first fleet

[A later run](where-the-time-goes.md) has the present table.

This is the main job at full size: a feed's traffic over 40M items on 192 replicas of eight cores and 56 gateways of four, at 9c2eeb97. The machines were crowded Zen 4 ones, and 1% of replies were 100 ms late.
The fleet answered 71,500 of 100,000 requests a second. So the long run offered 55,000 for 190 s, with the writes, a `publish` from 7 s and a replica killed at 90 s. [The other trials](forty-million-feed.md) have their own entry, and `bench/hosts/operate.py report` gives the figures.

## The table

| | Took | Limit | Half, 90%, last | What the machines did | Why the last were last |
|---|---|---|---|---|---|
| **Answers a second,** of 100,000 offered | 71,500 | 330,000, as far as the replicas go | | Replicas: 76% busy, 10% stolen, 14% idle. Gateways: 42% genpin, 23% tunnel, 12% stolen, 23% idle. | Admission refused the rest, since rounds already took 31 ms. |
| **A request,** at 55,000 | 34 ms at the median, 104 at p99 | 7 ms | See the steps below | Replicas: 66% computing, 10% in the kernel, mostly sending, 8% stolen, 17% idle, no disk. Gateways: 31% computing, 26% in the kernel, 12% stolen, 31% idle. | Waiting for a hedge, and for the network of a stolen host |
| A frame in its replica, by host | 4.8 ms | 1.6 ms | 4.6, 6.3, 11.8 ms | | Slower machines. The last three had 39 to 49% of their time stolen, and the two figures correlate by 0.68. |
| A request in its gateway, by host | 31 ms | 5 ms | 31, 33, 45 ms | | The same: 42 to 46% stolen, and 0.85 |
| **The rollout** | 172 s | About 45 s | | | |
| Checks, and the tower's upload | 56 s | 8 s | One machine | 20 s waiting for ranges of the serving index from the store, 10 s of checksums, 6 s trying the tower, 5 s uploading | |
| From staging until a replica is ready | 74 s | 25 s | 58, 66, 74 s | 76% busy, where serving alone took 74%. 0.1% waiting for disks. | Waiting for others: a set's four shards come one after another, 10 to 17 s apart. Stolen time explains little (0.26). |
| Until a gateway is ready | 114 s | 25 s | 86, 100, 114 s | 59% busy, where serving alone took 54%. 0.1% waiting for disks. | Probably waiting for others, since 1.1 GB pass down a tree. The first was ready after 35 s. Stolen time explains little (0.29). |
| The trial and the fence | About 10 s | 7 s, for permits to run out | | Serving | It began without the last gateway. |

| A request's steps, in ms | Gather | Look-up | Tower and plan | Join a batch | Until the hedge | Network | Replica | Merge | Later rounds |
|---|---|---|---|---|---|---|---|---|---|
| The mean | 3.1 | 0.8 | 3.2 | 2.0 | 3.9 | 8.7 | 8.9 | 0.7 | 0.1 |
| The slowest 1% | 4.3 | 11.0 | 6.3 | 3.7 | 20.0 | 15.6 | 9.9 | 0.9 | 2.1 |
| The mean, at 20,000 a second | 1.7 | 0.6 | 2.0 | 0.7 | 4.2 | 7.7 | 5.1 | 0.3 | 0.1 |

The hedge, the network and the replica are those of the reply that came last.

| Part of the long run | Over 40 ms | The median second's p99 |
|---|---|---|
| While `publish` checked | 24% | 96 ms |
| While replicas loaded | 38% | 107 |
| The 10 s after the kill | 55% | 124 |
| While gateways loaded | 40% | 101 |
| After the cutover | 14% | 69 |

All 10,447,840 requests got a complete answer, and kept the cutover. 10,080 were checked by brute force, and the worst had a recall of 0.995. Gateways refused 165 as unavailable, which the clients sent again. We do not know why.

## How the limits were counted

They are arithmetic, for this design and not for any. The costs of a line, a row and a stream were measured apart, on crowded Zen 5 cores.

- **A pass** streams 1.28 GB of codes. At 6.5 GB/s a core that is 200 core-ms, or 1.6 ms on the 128 cores of one copy.
- **A query** reads 1.66M cached lines at 0.45 ns, tests about 40,000 rows at 20 ns, and scores 5,000: 1.8 ms. With 70 queries in a pass, an answer takes 4.7 ms, and 1,536 cores give 330,000. We measured 15 ms, in passes of 30.
- **A request** needs two round trips of 2 ms, a pass, and about 1 ms of its gateway.
- **A rollout** reads 16 GB once on the publisher at 2 GB/s. The store gives the first copy at 1 GB/s, and each node takes its 1 GB at 125 MB/s.

## What stands in the way

1. **The wait for the slowest of 16, on hosts that lose their cores.** The mean frame takes 5 ms in its replica and the round 23. At a fifth of the target, with replicas half idle, the network and the hedge still take 12 ms, and 11% are late. No saving of CPU changes that.
   It takes a design that does not wait for every set's first copy, such as sending each frame to two where cores are spare, or fewer sets. On quiet Zen 5 hosts, plain requests had a p99 of 33 ms with the same rounds.
2. **Small passes.** Since rounds are long, admission keeps passes at 30 queries, where streaming the codes is 6.7 of an answer's 15 ms by the count above. On Zen 3, letting requests queue for 40 ms nearly doubled the answers, and none was in time.
3. **Gateways come next.** At 2.0 ms an answer, 100,000 would take 200 of their 224 cores, and their hosts stole 26.
4. **The rollout's tail is the gateways' tree,** which ends 40 s after the last replica.

# Figures of the first release

These are for the search and the request path of 5724c97, which is the last commit that has them. That search could break the recall floor.

## Performance

On one 32-core machine, 64 × 3 replicas sustain **130,000 requests/s** on 2M items through a rollout with a
replica killed, at **143 µs** of CPU a request for all roles. The aims were 200,000/s and 120 µs.
This page has the runs on separate machines.

### Method

The reference workload has 2M items and seed 640318, which nothing was tuned on. Recall settings are the
defaults, and the checker passed every run. [contributing.md](../docs/contributing.md#benchmarks) defines a sustained
rate. Figures are from commit 72da606 and from single runs, unless they say otherwise.

All nodes, the load generator and the publisher share one AMD EPYC (Zen 5) virtual machine with 32 virtual
cores. Its host is shared: a loop of random memory reads ran a third slower for a quarter of each second.
The same run's CPU moved by 15% within an hour.

### The main job

`bench/run --seed 640318 --rate R`, which has a rollout and a killed replica in 60 s:

| Requests/s | Sustained | p50, ms | p99, ms | Worst 10 s p99 | CPU µs a request |
|---|---|---|---|---|---|
| 100,000 | Yes | 15.0 | 25.1 | 28.9 | 159 |
| 130,000 | Yes | 15.2 | 25.1 | 27.9 | 143 |
| 150,000 (commit ca19b6e) | No: 0.7% late | 15.6 | 37.1 | 51.5 | 126 |
| 170,000 (commit ca19b6e) | No: 2.2% late | 15.9 | 62.7 | 159 | 115 |
| 100,000, unary gRPC | Yes | 16.1 | 26.2 | 29.1 | 174 |

Commit ca19b6e searched less deeply, and took 127 µs at 130,000/s. At 150,000/s the cluster, the generator and the
publisher keep over two thirds of the cores busy, and any slowing of the host starts a queue.

A Zen 3 machine, which has no AVX-512 VNNI, sustained 40,000/s in three runs of three at 372 to 378 µs, 48,000/s in
two, and 56,000/s in none (commit 3317c61, seed 50417). [The journal](baseline.md) has the runs beside the baseline's.

### Where the time goes

At 130,000/s a request takes 99 µs in the replicas, 41 in the gateway and 3 in etcd and the controllers.
The load generator takes 8 more. A profile at 160,000/s (commit 1750300, seed 231022):

| Step | µs a request |
|---|---|
| Replicas: scoring their centroids | 7 |
| Replicas: setting up the visits to lists | 9 |
| Replicas: scoring heads | 26 |
| Replicas: scoring tails | 7 |
| Replicas: final scores and hits | 11 |
| Replicas: parsing, network and scheduling | 17 |
| Gateway: planning | 7 |
| Gateway: tower, merge and responses | 17 |
| Gateway: frames to and from the replicas | 7 |
| etcd | 1 |

Each wave reads most of the catalog's heads from memory once, however many queries it holds. So a request
gets cheaper as the load rises.

### Against ScaNN and Faiss

CPU µs for the peers' **search alone**, in one process, against genpin's **whole request**. They are from one run of
`bench/peers/run compare --rate 130000`, on seed 907090872. genpin sustained that rate at 140 µs, with a mean recall of 0.999 and a worst of 0.975.

| | Every response at 0.95 or more | Times genpin's | Mean recall 0.95 | Times genpin's |
|---|---|---|---|---|
| Faiss, unsharded | 1,432 | 10.2 | 187 | 1.3 |
| ScaNN, unsharded | 1,635 | 11.7 | 204 | 1.5 |
| Faiss, 64 shards | 1,916 | 13.7 | 692 | 4.9 |
| ScaNN, 64 shards | 2,919 | 20.9 | 823 | 5.9 |

At a mean of 0.95, over a quarter of a peer's answers are under 0.95, and its worst has 0.35 to 0.5.

![CPU a request against mean and worst recall](first-release-peers.png)

### Interfaces and unusual requests

`./dev run python bench/workloads.py --seed 640318`, 4 s each. CPU is for all roles, so it includes the cost of
each wave at these low rates.

| Load | Requests/s | p50, ms | p99, ms | CPU µs a request |
|---|---|---|---|---|
| Stream, nearly idle | 100 | 1.6 | 3.0 | |
| Stream | 20,000 | 9.2 | 13.9 | 309 |
| Unary gRPC | 20,000 | 10.6 | 15.9 | 330 |
| JSON over HTTP | 20,000 | 10.2 | 15.4 | 392 |
| A shard lost, so every answer partial | 20,000 | 9.6 | 14.0 | 300 |
| A tower 100 times heavier | 20,000 | 17.4 | 25.1 | 484 |
| `count` 2,000 | 10,000 | 9.2 | 13.6 | 969 |
| 5,000 exclusions | 10,000 | 8.0 | 12.4 | 687 |
| Histories of 4,000 | 10,000 | 8.6 | 13.1 | 736 |
| Stream, on one shard of three replicas | 20,000 | 11.8 | 18.4 | 492 |

The one-shard cluster refused 40 to 50% of the requests with `count` 2,000 or 5,000 exclusions at those rates, with a small test running beside it.
A restarted shard's replicas were ready in 0.2 s, and a gateway in 0.4 s. [secure.md](../docs/tasks/secure.md) has the cost of TLS.

### The tail

`./dev run python bench/tail.py --seed 640318 --highest 130000`, so at 91,000 requests/s for 60 s.

| Case | p50, ms | p99, ms | Result |
|---|---|---|---|
| No fault | 13.4 | 19.5 | Sustained |
| 1% of replies 100 ms late | 15.4 | 24.8 | Sustained, with 1.3% more frames |
| The same without hedging | 17.0 | 119 | 16% late, and 67% refused |
| Two replicas 100 ms slow, redrawn every 10 s | 13.2 | 19.6 | Sustained |
| A replica killed | 13.6 | 22.9 | No partial answer; worst second's p99 28.8 ms |
| A replica paused | 12.4 | 19.2 | No partial answer; worst second's p99 23.9 ms |
| 80% of users watching the same 40 videos | 13.5 | 22.3 | Sustained |
| A burst to 390,000/s for 30 s | | | 140,000/s complete within 40 ms, none partial, and recovered within a second |

### 40M items

**One machine cannot serve 40M items within 40 ms at a useful rate.** A request scans 4 to 5% of the catalog, so a wave of a
hundred reads nearly all 2.7 GB of heads, and here that took about 25 ms. On 64 × 1 (commit ca19b6e, seed 77413):

| Requests/s | p50, ms | p99, ms | CPU µs a request | Outcome |
|---|---|---|---|---|
| 100 | 2.8 | 7.9 | 32,000 | All within 40 ms |
| 5,000 | 30.7 | 55.6 | 5,200 | 16% late |
| 10,000 to 40,000 | 25 | 38 to 43 | | 2,000 to 3,400/s answered, and the rest refused |

In batches of 1,024, as 200,000/s would give, `search_lab` took 157 µs to plan and merge and 940 to scan, with all 32 cores busy.
By that, 200,000/s needs 220 cores at full use, and more to keep the tail. That has **not been run**.

### Building and publishing

| Step | 2M items | 40M items (commit ca19b6e) |
|---|---|---|
| `index build` | 9 s | 4 min 46 s and 7.4 GB, on 22 cores |
| `publish` to acknowledgement | On 64 × 3, 34 s beside 130,000 requests/s. It keeps to a few cores on a busy machine, and took 3 minutes on an overloaded one. | 94 s on 64 × 1, from starting the cluster, with the store in memory |

## Performance on separate machines

On 2M items, 156 serving cores sustained **200,000 requests/s for 10 minutes with a p99 of 20.6 ms**, through two
rollouts, a rollback, stragglers, a killed replica and a killed gateway. At 40M items, and at 1,000,000/s, the target has
**not been shown**. [sizing.md](../docs/tasks/sizing.md) turns these runs into rules.

### The machines

Four-core AMD EPYC virtual machines with AVX-512 VNNI, on shared hosts, in three zones: 24 with eight replicas each, and 15
gateways. Their network is a tunnel that runs on the machines' own cores, with a round trip of about 1 ms. It costs nearly as
much CPU as genpin does, so the tables give both the processes' CPU and the whole machines'. Hosts took under 0.1 of a core
from all of them together, but their processors can differ in speed by up to a factor of two. Every figure is from one run.

The runs use [bench/hosts](../bench/hosts/README.md), commit 3317c61, the reference workload with seed 418207, plain text,
SeaweedFS as the store, clocks kept together, and load from four machines of its own. The checker passed every run.

### 2M items at 200,000 requests/s

All 119,979,236 requests got a complete answer, and 0.03% took over 40 ms. The median was 12.8 ms, and the worst 10 s had a
p99 of 28.9 ms. The worst recall of 30,000 was 0.97.

| Seconds | What happened | p99 of the median second, ms | Of the worst second |
|---|---|---|---|
| 0 to 39 | Nothing | 19.0 | 20.5 |
| 40 to 91 | A rollout | 19.3 | 26.2 |
| 92 to 129 | Nothing | 18.9 | 36.5 |
| 130 to 179 | 1% of replies 100 ms late | 21.8 | 42.8 |
| 180 to 226 | The same, and a rollout | 22.1 | 24.6 |
| 227 to 259 | The same, with no rollout | 22.5 | 75.0 |
| 260 to 289 | Nothing | 19.0 | 20.8 |
| 290 to 299 | A rollback | 19.9 | 22.6 |
| 300 to 339 | Nothing | 19.1 | 41.9 |
| 340 to 379 | A replica is dead | 20.1 | 22.5 |
| 380 to 419 | Nothing | 19.1 | 20.9 |
| 420 to 459 | A gateway is dead | 19.9 | 21.7 |
| 460 to 600 | Nothing | 19.6 | 21.7 |

| Role | Cores provided | In the processes | On the machines | µs a request, processes | Most memory, MB |
|---|---|---|---|---|---|
| Gateways | 60 | 7.8 | 20.4 | 39 | 661 |
| Replicas | 96 | 24.9 | 39.6 | 124 | 117 |
| etcd and controllers | 3 | 0.18 | 0.36 | 1 | 131 |

A request spent a mean of 0.9 ms being gathered, 0.8 in the tower and the plan, 1.8 waiting for the tick, 6.2 at the shards
and 0.3 being merged. Hedges were 1.2% of the frames.

### Latency against load

With no faults:

| Requests/s | Gateways | Seconds | p50, ms | p99, ms |
|---|---|---|---|---|
| 20,000 | 15 | 10 | 7.5 | 12.2 |
| 100,000 | 15 | 10 | 10.6 | 16.3 |
| 200,000 | 15 | 10 | 12.4 | 19.2 |
| 300,000 | 15 | 10 | 15.3 | 24.9 |
| 400,000 | 15 | 10 | 22.5 | 62.1 |
| 200,000, unary gRPC | 15 | 60 | 12.7 | 19.9 |
| 200,000 | 9 | 10 | 14.0 | 23.8 |
| 200,000 | 6 | 10 | 20.1 | 37.8 |

Every answer was complete. At 400,000/s the busiest replica machine was 78% busy, and a request cost 121 µs.

### A zone lost at 200,000 requests/s

One zone was cut off for 60 s, 23 s into a rollout. It held a third of the replicas and gateways, an etcd member and the
leading controller. No answer was partial, every second had at least 98.7% complete answers, and the rollout was
acknowledged 26 s into the cut. The median second's p99 was 22 ms, and the worst one's 66 ms.

12,283 requests of 18,002,332 timed out on the silent gateways. About 3,300 were sent in the first 2 s. The rest were clients
trying those gateways again, which they now do with a copy of a request.

### Larger runs

These are from commit ed5f7c3 or before, with the first index format and before the changes of
[journal/latency.md](latency.md). They have no record on the present code.

| Run | Machines | Result |
|---|---|---|
| 2M items, 1,000,000/s for 60 s | 576 one-core replicas, and 75 gateways with 360 cores | 99.93% complete, at 0.92 of the CPU a request that 200,000/s then took. **p99 was 88.9 ms.** The three etcd members used 0.46 of a core. |
| 40M items, 350 s | 320 one-core replicas, and 48 four-core gateways | **40,000/s, with a p99 of 59.5 ms**, at 5,300 µs a request. A download moved 182 GB in 232 s, 32 GB of it from the store. |

This page has the present cost at 40M items, on one machine.

### Faults that one machine cannot show

Each ran under load at commit ed5f7c3 or before, on 4 × 3 replicas with 2M items or on 1 × 3 with 200,000. The store's disk kept its data.

| Fault | What the clients saw |
|---|---|
| The publisher loses power as its upload begins | Nothing. Nothing was staged, and publishing again worked. |
| Every replica loses power during a download | 4 s of refusals and 7 s of partial answers. The rollout finished. |
| Every server loses power 0.2 s after an acknowledgement | 18 s of refusals, of which 4 until the restart. Then the acknowledged generation. Downloads were not yet synced, so this includes fetching shards again. |
| A zone with the leading controller is cut off for 40 s | 120 failed requests of 60,000. The rollout finished meanwhile. |
| Clocks jump by a day in both directions, then back an hour | Nothing. A rollout finished meanwhile. |
| Every replica's and gateway's disk is full | Nothing. The rollout waited, `status` named the files, and it finished once there was room. |
| etcd's disks do 40 operations a second | Nothing. A rollback took 12 s. |

# Frames and waves

> Ticks, waves and turns are gone: [architecture.md](../docs/architecture.md) has what replaced them.
> The last commit with the code, and with any experiment named here without a commit, is 5724c97.

## The problem

200,000 requests a second on 64 shards is 12.8 million shard searches a second. At 30 µs for each end of a gRPC call,
messages alone would take about 770 cores. The scan also wants company: it is bound by memory until hundreds of
queries share a pass. So the unit between gateway and replica has to be a batch, and the questions are how long to
gather, and which replica gets it.

## What we built

Plain TCP, and one frame for each shard and tick, whatever the number of threads. Each group of requests is planned on
one worker into one string for each shard. A frame is a gather-write of those strings, and the replica scans them where
they were read. The header names cluster, generation, manifest and shard. That is 160 bytes on a frame of tens of
kilobytes, so we did not shorten it to a session handle, which would have been state to get wrong.

## Measurements

2M items, 64 × 3, one gateway, streaming, at index commit `d7e12be`, in single runs of 5 s. The 32-core AMD EPYC virtual
machine had 7 to 20 cores busy with other work, so latency means little and CPU moved by about 10%. The cluster ran
at a raised scheduling priority.
`experiments/waves/variants.patch` has the losers, chosen by environment variables. It applies to commit 8e26b52.

| At 20,000/s | Queries in a scan | Frames a second | Scan, µs a request | Gateway's network threads, µs |
|---|---|---|---|---|
| Each wave split over the three replicas | 74 | 16,600 | 529 | 52 |
| Always the same replica | 120 | 9,900 | 414 | 40 |
| **Whole waves to the replicas in turn**, 6 ms tick | 118 | 10,100 | 426 | 43 |
| The same, 3 ms tick | 87, 90 | 13,900 | 457, 463 | 48, 49 |
| The same, 10 ms tick | 189, 186 | 6,400 | 345, 348 | 30, 31 |

With the 6 ms tick, the scan took 426 µs a request at 118 queries a pass, 330 at 231, and 258 at 424. That fits about
28 ms for each wave plus 190 µs for each query.

## Why waves take turns

The plan was to steer every gateway to one replica until it filled, and then spill to the next. That needs a measure of
"full", agreement among gateways, and damping so that they do not all move at once. But what makes a scan cheap is that
the wave stays whole, not that the same machine gets it. Giving wave *n* to replica *n* mod 3 keeps the depth, uses all
replicas evenly and has no state. It cost 3% more than staying on one replica, which is within the noise. It also keeps
every replica's latency fresh, so a failover never lands on one that has not been tried for an hour.

A 10 ms tick is cheaper still, and raised the median from 17 to 22 ms. We kept 6 ms because a query that needs a second
round pays for two ticks and two scans within 40 ms. This is worth measuring again on a quiet machine.

## Many gateways

*n* is the wall clock divided by the tick, so gateways agree without talking, and a replica waits 0.8 ms for the others.
Four gateways gave 1.4 and 1.6 frames a scan with aligned clocks, and 1.3 and 1.2 with skewed ones, where 4 is the ideal.
The machine was saturated and frames left milliseconds late, so this shows only that the wait is too short for a starved
gateway. [latency.md](latency.md) has it on machines of their own.

The replica first guessed whom to wait for from recent senders. That made two lightly loaded gateways wait for each other
for nothing. Now a frame says whether it left on the beat.

## What went wrong

- **The start of a load.** An idle gateway does not wait, and it took 200 arrivals to notice that it was busy. Each of
  those could be a wave of 64 frames, and the first second of most runs was the worst. The tick now grows after 16.
  Later runs were too noisy to show how much that helped.
- **Splitting a scan over cores** lets a one-shard cluster use a large machine. On a busy machine it started 31 threads in
  each replica, made scans shallower and gained nothing. The split now grows only while CPU time over wall time does.
- **One session for each process.** Linux's automatic grouping gives each session an equal share of the CPU. On a local
  cluster the gateway's threads together weighed as much as one replica, and `nice` did nothing between processes. Nodes
  now stay in the session that started them.

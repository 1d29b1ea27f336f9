# Why the guaranteed search misses its speed targets

The targets were 60,000 requests/s at 2M items on one machine, and 200,000/s at 40M on 1,536 cores. Both are missed by far, and 5724c97 was faster in both settings.
The rates are in [docs/performance.md](../docs/performance.md) and [docs/performance-hosts.md](../docs/performance-hosts.md). This is what we found, and what to try next.

## One machine: each pass costs too much

We had priced a pass at 60 core-ms from `search_lab`. In a cluster it is 100 to 150. The lab's threads all scan the same shards at about the same time, and so share
the last cache. At 10,000/s the replicas already use 15 cores.

Trials of 4 to 10 s at 2M items, in three processes. The machine's speed moved by a quarter between trials, so small differences mean nothing.

| Change | Rate | Replica µs | p50, ms | p99, ms | Verdict |
|---|---|---|---|---|---|
| None: a period of 12 ms | 20,000 | 937 | 19 | 52 | |
| No fetching ahead past a run's end, or for under 64 visits (also in all rows below) | 20,000 | 846 | 17 | 51 | Within the noise, and slower in the lab. Not kept. |
| A period of 18 ms | 20,000 | 772 | 23 | 59 | Cheaper, and no better at 30,000/s |
| A period of 24 ms | 20,000 | 713 | 28 | 67 | Likewise |
| 12 ms | 25,000 | 759 | 19 | 67 | Half of the seconds had a p99 under 35 ms, and the rest over 50 |
| No hedges | 25,000 | 804 | 21 | 39 | The spikes went |
| No audit | 25,000 | 873 | 27 | 97 | Not the cause |
| Hedges paced like other frames | 25,000 | 877 | 31 | 62 | The machine was slower then. Not kept. |

A hedge of one frame reads its runs for itself, which is a third of a pass, and goes ahead of all other work. So a hiccup makes hedges, and those make the next hiccup. Their budget counts frames, and should count this cost.

Alternating runs of `bench/run --rate 40000 --seed 817345`, on a 32-core machine without AVX-512 VNNI:

| Run | 5724c97 | d450580 |
|---|---|---|
| 1 | 461 µs, p99 35 ms, worst window 92 | Stopped after 420 s, with no output |
| 2 | 485 µs, p99 89 ms, worst window 117 | Likewise |
| 3 | 413 µs, p99 29 ms, sustained | 76% refused; 622 µs for each request sent |

We did not find where the two runs stalled. The benchmark waits for its rollout, and a rollout is now held when its trial fails on an overloaded cluster, so that is the first suspect.

## Separate machines: too many bytes and packets

Splitting each shard between its copies loads all machines evenly and reads each run once. It worked: every replica used about the same CPU, though their speeds differed threefold, and frames took 12 to 13 ms. But each
request then goes to all 77 machines, at 1,036 bytes. One gateway, with the rest of the cluster idle:

| Requests/s | p50, ms | p99, ms |
|---|---|---|
| 20 | 17 | 28 |
| 100 | 18 | 83 |
| 750 | 32 | 102 |
| 3,000 | 88 | 315, and a fifth refused |

At the last rate its tunnel took 1.4 cores, round trips took 25 ms, and TCP sent packets again. Gathering for 8 ms in place of 3 left the p50 at 750/s at 32 ms. A gateway beside each replica spread the bytes and
answered 48,000/s, but no sooner. We did not measure what the straggler proxy in front of each replica added. 5724c97 sent 16 kB a request, which at 200,000/s on 15 gateways is 210 MB/s each. So its 43 ms at the shards may have had the same cause.

Admission first took the slowest replica's queue for load. Among 77 machines one always had a hiccup, and at 42,000/s it refused 72% with half of the cores idle. With the upper quartile it refused 37%.

## What to try next, in this order

1. **1,024 hyperplanes.** The model gives 13% more arithmetic, and a pass reads 40% less. We chose 2,048 with the pass priced at half its cost. No released format fixes the number, but `CosineSlack` assumes that picks lie over one deviation out.
2. **Charge a hedge its pass.**
3. **Fewer machines for each request.** Place copies in rows that each hold every shard, and let the rows take turns. That cuts bytes and packets by three, if each turn lasts a whole pass.
4. **A shorter request.** The picks take 512 bytes, where the first 160 at 11 bits would take 220.
5. **Look-ups in place of signatures.** They read 32 bytes an item, and need no picks on the wire. We judged the two equal by arithmetic alone, and memory and network both count against signatures.

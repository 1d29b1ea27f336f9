# Keeping a rollout from disturbing serving

> Ticks, calibration and [idle priority](safe-cutover.md#priority) are gone. So are [the share of idle cores](rollouts-without-idle-cores.md)
> and [the jitter on unloading](keeping-memory.md), which lasted until 14cec1e. The rest stands.
> The last commit with the code, and with any experiment named here without a commit, is 5724c97.

## The problem

On one machine, a cluster that carried 70,000 requests/s with ease did not sustain 50,000/s through a
rollout: on a fresh machine a quarter of the requests were refused, in each of three runs. Every loader
already ran at nice 19, so we had taken the matter for settled.

We recorded each request's latency together with a system-wide profile, and laid them side by side in
quarter seconds. There were four separate causes. These are single runs on 24 cores of a shared machine.

| When | What ran | Worst latency before | After |
|---|---|---|---|
| Calibration, 10 s | `publish` on every core, at the lowest priority | 156 ms, and 10 to 96% late for most of it (55,000/s) | No worse than without it (65,000/s) |
| Staging, 1.5 s | 192 nodes hashing, copying and reporting at once | 609 ms, and then 70% refused | 314 ms at its start, nothing refused |
| The acknowledgement | 192 nodes unloading and reporting at once | 153 ms | 143 ms |
| Every 8 s | All nodes writing their status, in step since the last record change | 174 ms | No such rhythm in later runs' per-second latencies |

## Options

- **Nice 19 and SCHED_BATCH**, as first built. A serving thread that wakes still waits for a time slice.
- **SCHED_IDLE** for loaders and for `publish`. We expected this to be the whole cure, and it changed little.
  Latency was bad whenever no core was truly idle, even though serving used only 13 of 24. Our reading is
  that the kernel stops looking for a free core for a waking thread when all look busy, so the 64 replicas
  that one wave wakes pile up on a few. We kept it, since it costs nothing.
- **Leaving cores idle** (kept). On a busy machine `publish` confines itself to a third of the idle cores.
  It then takes a minute or more in place of 20 s. On a training machine it uses them all.
- **Taking turns on a host** (kept). The controller lets four nodes of a host fetch a staged generation at
  a time. Staging 192 nodes on one machine takes 7 s in place of 1.5. With one node a host nothing changes.
  At first each of the four still got an eighth of the store's rate. Sharing all of it among them took the
  staging of 2M items on 64 × 1 from 4.9 and 4.5 s to 2.8 and 3.3 s, with no requests running.
- **Jitter** (kept) on unloading and on the quiet status write. Jitter on lease renewals as well raised etcd's
  CPU from 5 to 8 µs a request, presumably by breaking up its batches, and was taken out again.

## The tick

A wave costs the replicas a fixed amount, for reading the heads and the hot rows from memory, plus an
amount for each query. At 70,000/s:

| Tick, and group size | CPU µs a request | Of which scan | Median ms |
|---|---|---|---|
| 6 ms, 128 | 208 | 123 | 21 |
| 9 ms, 64 | 184 | 101 | 19 |
| 12 ms, 64 (4% refused) | 169 | 90 | 27 |

Smaller groups are planned on more cores at once, which pays for a longer tick. We took 8 ms and 64, to
leave room for a real network. Keeping to one replica of each shard, so that a backlog would merge into
one scan, made no difference that we could see. Short scheduler turns for the gateway's threads cut the
late share from 5% to 3% near saturation. Making the replicas batch threads as well did nothing.

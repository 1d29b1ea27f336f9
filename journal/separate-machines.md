# Separate machines

> These runs used ticks, sieves and the first admission, which are gone.
> The last commit with the code, and with any experiment named here without a commit, is 5724c97.

## The problem

Everything else was measured and broken on one machine, where the network is free, there is one clock, and the page
cache survives every crash. We ran on up to 691 small virtual machines to see what that hides. `docs/performance-hosts.md` at commit ed5f7c3
has those machines and results: 200,000/s for 10 minutes had a p99 of 40.9 ms, on 192 one-core replicas and 120 gateway cores. Every figure here is from a single run.

## Four bugs that one machine had hidden

- **Timed waits followed the wall clock.** We set clocks a day forward and back again. Both controllers then slept, and
  a staged generation was still waiting for one four minutes later. We first suspected the slow disk that we had just
  given etcd. But conda's libstdc++ is configured for an old glibc, so `condition_variable::wait_for` uses the real-time
  clock, in nodes' heartbeats too. One definition in `CMakeLists.txt` fixes every such wait. With it, a rollout went
  through on clocks up to two days apart that had just been set back, and no request failed.
- **Downloads were not synced**, on the grounds that every load verifies. After a power loss two minutes past a rollout,
  the serving shard was truncated on all 12 replicas. No answer was wrong, but all had to fetch it again, and so depended
  on the store. A download is now synced before it gets its name. We did not repeat the power loss afterwards.
- **Clients fed silent gateways.** With a zone cut off, 35,538 requests timed out, in bursts that came at the client's
  back-off intervals. When the avoidance ran out, the silent gateway had the fewest requests in flight, and got its full
  share. Giving it one send until it answers still lost 8,900 requests in a minute, as a send is a whole batch. It now gets only a copy
  of one request, which nobody waits for. A test against a silent server holds that, and the run was not repeated.
- **A known answer depended on the scan's batch size.** After an upgrade, all five replicas of one shard in 64 refused a
  40M generation that they had been serving. The known answer was scanned without centroid scores or a margin, so the sieves
  dropped true hits, and which ones depended on when the threshold rose. It is now the shard's true best, which the old code
  fails in a test against brute force.

## What decides the tail at 200,000 requests/s

The processes used 32 of 312 cores, and a replica spent 1 ms on a frame. So the rest of a 19 ms median is ticks and network.
Runs of 12 s with 15 gateways, from `experiments/waves/variants.patch`, which 56c5bfde deleted:

| Variant | p50, ms | p99, ms | Frames in a scan | µs a request, gateway + replica |
|---|---|---|---|---|
| BBR, the hosts' default; 6 ms tick | 19.7 (20.2 in another run) | 47.3 (39.3) | 2.0 | 48 + 106 |
| **CUBIC** | 17.6 | 32.2 | 1.9 | 43 + 101 |
| CUBIC, 3 ms tick | 14.6 | 30.6 | 2.1 | 49 + 112 |
| CUBIC, gateways' clocks skewed | 17.9 | 35.8 | 1.5 | 44 + 104 |
| CUBIC, four network threads in place of two | 18.3 | 36.7 | 1.8 | 49 + 103 |

We kept CUBIC as a host setting, and not a socket option: the 10-minute run moved between 34 and 41 ms with nothing changed,
so these differences in p99 are near the noise. That run's late answers followed the CPU that hosts stole from gateways.
Rollouts added about 10 ms to p99, and stragglers about 4.

**A wrong guess:** we expected aligned ticks to put all 15 gateways' frames in one scan. They put two. Aligned clocks save 3% of
replica CPU.

## Cells

With 75 gateways and nine replicas of a shard, taking turns sends all 75 frames to one core at once. More replicas make
that rarer, but no shorter. At 1,000,000 requests/s:

| Choice | Frames in a scan | A frame in the replica, ms | p50, ms | p99, ms | Over 40 ms | Replica, µs a request |
|---|---|---|---|---|---|---|
| All gateways keep one turn (15 s) | 14.7 | 4.9 | 39.8 | 88.8 | 49% | 86 |
| **Three cells**, three turns apart (60 s) | 5.3 | 1.8 | 27.8 | 88.9 | 14% | 95 |

A gateway draws its cell at random, and still goes round all replicas, so an uneven draw loads no replica more than another.
Cells that own their replicas would need an assignment and a rule for failover, and were not built. p99 did not move, and we
did not find its cause. No machine was over 62% busy.

## 40M items

| Index | Scanned | `publish`'s estimate, µs: plan and merge + scan |
|---|---|---|
| 2M items | 4.5% | 21 + 65 |
| 40M, first stage to half of the lists | 10.0% | 373 + 1,396 |
| 40M, a first-stage list for every 500 items | 9.0% | 329 + 1,038 |
| The same, the next training run | 11.0% | 418 + 1,539 |

The estimate assumes deep batches. At 50,000/s a scan held 34 queries and cost 2,470 µs a request. At 100,000/s replicas fell
behind, scans grew to 112 queries and 1,630 µs, and that was still too slow. Answers then came after 0.6 s, when gateways gave
shards up, and **nothing was refused**. Admission should have shed that load, and why it did not is open. The way to the target
is a smaller scanned share, not more machines.

Nothing held a 20 GB export and a 31 GB index beside a build on 32 GB of memory and 32 GB of disk. The kernel had no device
mapper. What worked was the export in float16 in tmpfs, and the index on btrfs over both disks and 3 GB of tmpfs. The first
`publish` was killed at 18 GB, until calibration bounded its exact searches.

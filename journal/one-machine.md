# Where one machine's rate went, in 0.5.0

## The problem

On 32 Zen 3 cores, with 2M items in 64 x 3 copies, release 0.5.0 answered 21,000 requests a second at its peak. The main job, with its rollout, its killed replica and its 40 ms, held at only 8,200.
With a process for each of the 192 copies it missed even 750. This entry is the diagnosis. [sustained-rate.md](sustained-rate.md) has what was built on it.

All figures are from three quiet virtual machines, with seed 6156675. Two equal trials differ by up to 15% at the peak.

## The peak is the scan's

The scan took 84% of the machine, and the gateway 11 to 14%. On all 32 threads, a pass cost 35 core-ms whatever it carried, and 1,030 µs more for each query.
That puts the ceiling near 23,000 a second, and one process with one copy peaked no higher than the cluster. So nothing between the gateway and the scan lowered the peak.

## The tail halves it

Replicas spend their spare time on shorter passes: 21 queries each at 10,000 a second. No core is then idle, so the 10 to 14% of frames that were hedged made every pass longer.

Each suspect got a switch. These are medians of three alternated windows of 1.6 s at 14,000 a second, on four replica processes, with no fault.

| Change | p50, ms | p99, ms, and its range | Peak |
|---|---|---|---|
| None | 16 | 46 (38 to 47) | 21,600 |
| Copies divide the shards, and not the queries | 11 | 22 (21 to 25) | 21,800 |
| Only lost frames are hedged | 15 | 25 (24 to 27) | 21,600 |
| A hedge waits longer by twice the copy's queueing | 16 | 36 (29 to 47) | 22,800 |
| Groups of 16 | 16 | 41 (40 to 49) | 22,200 |
| The gateway codes each query, once | 16 | 45 (44 to 46) | 20,900 |
| Slices a quarter as long | 16 | 50 (48 to 50) | 20,900 |
| No audit | 16 | 50 (46 to 56) | 20,500 |
| Frames join only every 6 ms | 20 | 51 (46 to 70) | 21,100 |
| Scanning threads never yield | 20 | 61 (46 to 65) | 20,200 |

Together, the first, the third and the next three sustained 11,000 a second twice, and missed 12,000 with 4% of the time stolen. With 1% of replies 100 ms late, the more patient hedge alone cut p99 from 52 to 25 ms.

On 192 processes, nearly the same changes and 3 ms between batches cut p99 at 5,900 a second from 143 to 26 ms. But full runs then lost 11 to 18% of their requests in the first eight seconds, for a reason that this probe did not find.

Several guesses were wrong. Huge pages already held 81% of a replica, and the kernel took 3% of it. Resting while threads waited for a core saved 15% of the replicas' CPU for 4 ms of p50, but no clear rate.
Loading at idle priority only stretched a rollout from 66 s to 82.

## The gateway

Here replicas made up their hits, so that only the gateway was measured. The figures are CPU µs a request, at 80,000 a second.

| | Port | Lanes | Tower | Workers | All |
|---|---|---|---|---|---|
| Groups of 6, as released | 6 | 9 | 64 | 84 | 162 |
| Groups of 32 | 4 | 5 | 43 | 53 | 110 |
| And no threshold to plan | 4 | 4 | 40 | 16 | 64 |
| And padded batches in the tower | 4 | 4 | 17 | 14 | 40 |

The first two rows imply 390 µs for each group, which takes eight context switches. The floor is 6.5 µs: 1 for the tower's look-ups, 2.1 for its 82,000 multiply-adds in batches, and 3.4 for 9 kB through sockets.
Planning adds 22 µs when its data is in the cache. Padded batches give up the proof that users never mix, so they are no default.

Under overload, streams answered 18,300 a second and unary calls 17,500. JSON answered 8,000: its requests formed groups of two, and its port took 263 µs for each.

## The hardware

The machines are virtual, and the same one is quiet one minute and crowded the next. The scan costs 2.5 times as much on Zen 3, which has only AVX2, as on Zen 5, and 1.5 times on Emerald Rapids.
On 32 Emerald Rapids cores, 0.5.0 sustained 17,100 a second and peaked at 42,000. Minutes later a quarter of the time was stolen, and the peak was 23,000. So a figure means little without its processor and its stolen time.

| One Zen 5 core, ns | 8 cores busy | All 32 busy |
|---|---|---|
| `vpternlog`; `vpdpbusd` | 0.07; 0.12 | 0.12; 0.21 |
| A line of the first-level cache, at a computed address | 0.25 to 0.38 | 0.45 to 0.6 |
| A line streamed from memory | 1.4 | 7.5 to 13 |
| A random row of 128 bytes | 6.6 | 18 to 26 |

`experiments/hardware/` has the program for that table, and the model below. A line takes 185 ns from one core to another. Between 16 separate machines, 20 kB took 1.4 to 2 ms there and back, and each packet cost 65 µs at each end.

## What 40M items at 200,000 a second need

The tail is the hedged request, so each millisecond of a frame's round trip adds 2.5 to p99. These are p99 in ms for 192 replicas of eight cores, on quiet hosts and with 15% stolen.
The measurement is of a quarter of that cluster, on 0.3.0, with spinning in place of the scan. The model draws each set's round trip from a log-normal law, whose median grows with the pass and the stolen time, and makes one reply in 100 late by 100 ms. It then applies the hedges, and takes the slowest set.
Its constants were fitted to those runs, and it ran up to 25% low on the one cluster that it was not fitted to.

| ms a query, and core-ms a pass | 16 sets, measured | 16 sets, modelled | 32 sets, modelled |
|---|---|---|---|
| 1.5, 150 | 19, 34 | 17, 33 | 15, 30 |
| 2.5, 250 | 28, 51 | 23, 42 | 18, 35 |
| 4.5, 330, as the scan of 0.3.0 | Overloaded | | |

The scan of 0.5.0 is only 1.2 times cheaper than the last row. So the target needs a cheaper scan, and the gateways' network limited wider rows.

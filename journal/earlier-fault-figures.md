# Earlier runs of the faults near the peak

[The manual](../docs/performance-faults.md) has the method and the latest runs. The first three here were of b3600e2, on 32 Zen 3 cores with seed 730519.

These are the percentages complete within 40 ms. Brackets count the requests that got no complete answer. A star marks a time when the host stole 1 to 12% of the client's cores.

| Fault | Load | Of 16,200/s | Of 20,200/s | Of 20,200/s |
|---|---|---|---|---|
| None | 80% | 98.48 * | 99.82 | 75.94 (1,541) * |
| A replica is killed | 80% | 92.21 * | 99.87 | 82.45 (5,373) * |
| A replica is paused | 80% | 98.82 | 99.78 | 72.66 (13,479) * |
| A replica is sick | 80% | 99.41 | 99.69 | 74.34 (5,530) * |
| A gateway is killed | 60% | 99.93 | 99.95 | 68.65 * |
| A gateway is paused | 60% | 99.92 (77) | 99.94 (75) | 46.48 (2,591) * |
| A gateway is sick | 60% | 99.81 | 99.79 | 94.11 * |
| A zone is killed | 60% | 99.94 | 99.93 | 87.42 (2,427) * |
| A zone is paused | 60% | 99.96 (71) | 99.93 (128) | 78.45 (2,638) * |
| Two gateways each lose a tower's process | 80% | 99.96 | 99.65 | 92.99 * |
| Every node restarts in turn, behind HAProxy | 60% | 99.97 | 99.87 | 99.97 |
| The others, while 5% of requests are as large as is allowed | 50% | 99.90 | 98.40 | 99.81 |
| Those large requests, answered at all | | 99 | 38 | 82 |

A paused gateway loses the requests that it holds. The restarts take two minutes and use unary calls. HAProxy has its default probes and no retries, and no call failed there.

These are two later runs on quiet hosts. Between them, large requests were given [less of a slow replica](costly-share.md).
Two others had hosts that stood still: [one](costly-share.md) missed eight rows of eleven, and one held only 832/s.

| Fault | Shortly before b4579ee, of 18,600/s | e5d2ca7, of 22,400/s, seed 48151927 |
|---|---|---|
| None | 99.99 | 99.74 |
| A replica is killed, paused, sick | 99.94, 99.85, 99.58 | 99.83, **96.54, 85.30** (2,793) |
| A gateway is killed, paused, sick | | 99.89, 99.92 (107), 99.78 |
| A zone is killed | | 99.70 |
| A zone is paused | 99.94 (113) | 99.92 (142) |
| Two gateways each lose a tower's process | 99.34 | **92.48** (343) |
| Every node restarts in turn | | 99.90 |
| The others, while 5% of requests are as large as is allowed | **98.91** | 99.54 |
| Four cores are offered three times their highest rate for 60 s | 118% of their 3,720/s, and normal 0.25 s after it | **17%** of their 4,000/s, and normal after 4.5 s * |

That last figure is [B1760](bugs/B1760-least-window.md).

## Why did three more rows miss on e5d2ca7?

We did not find out. The paused replica, the sick one and the killed tower all held in both runs of 92c4e8e, though nothing had been done for them.
Those runs had found lower rates, 18,900 and 10,800/s against 22,400. Five replicas have 4% to spare, and the machine drifts by more. In the quiet run, the median at one load fell from 19 to 15 ms in three minutes.
That would explain the replicas' rows, but hardly the tower's. A row that misses now prints its late share in each tenth of the fault, which tells a stall from a lasting shortage.

We first suspected hedges. Five replicas and a gateway had a core each of a busy machine, at 5,500 requests/s. With one replica killed, paused or sick, 1.1 to 1.3% of frames were hedged, so that was wrong.
Late answers came in spells, with or without a fault, and most of their time had passed before they started.

## Should a backlog yield to new requests?

A backlog keeps the window full, so new requests wait too, although the newest starts first. We let a backlog that is 20 ms old fill only a part of the window.
Three replicas had a core each, and the gateway two. The rules took turns at random, six or seven times for 2 s, with deadlines of 1 s.
These are the percentages over 40 ms, and in brackets the requests without an answer. A turn may inherit the backlog of the one before.

| A backlog may fill | All replicas stop for 60 ms, at 5,500/s | At 6,300/s | At 6,000/s | One is sick, at 4,200/s | At 4,400/s |
|---|---|---|---|---|---|
| **All of the window** (kept) | 27 (232) | 40 (952) | 25 (199) | 4 (1,136) | 40 (891) |
| 75% | 14 (1,184) | 13 (1,233) | 21 (2,321) | 8 (1,773) | 39 (5,740) |
| 55% | 14 (1,395) | 17 (28) | | 12 (2,140) | |
| 75%, until its oldest has used half of its time | | | 22 (995) | | 36 (1,250) |

It helps after a stall, and not beside a sick replica. It also turns late answers into none, so it was not kept.
`experiments/choice/backlog-yields.patch` has the last row, against 7f25bbb.

## The second run of 92c4e8e

It held only 10,800/s, and played some rows. With 4 to 12% stolen, it had 93.17% in time without a fault, 99.77% with a sick replica and 99.97% with killed towers. A killed replica had 99.82%, and a paused one 99.56%.

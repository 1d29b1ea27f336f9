# Shortening the hedged request

The last commit with rests, the wait to join and the choice by spare cores is 9a81d4b. `experiments/request_path/variants.patch` has the switches, and the variants that lost.

## The problem

At 2M items, 200,000 requests/s had a p99 of 35 to 41 ms and windows of up to 63 ([two-hundred-thousand](two-hundred-thousand.md)). With 1% of replies late and several sets, more than one
request in a hundred needs a hedge. So p99 is a hedged request: the gateway's own work, one patience, and a second round trip. A millisecond of a frame's round trip costs about 2.5 of p99.

**The floor** on these machines, with a free scan, is about 11 ms: 2 to 3 ms between client and gateway, 1.5 of planning and merging, and two trips of 2 to 3 ms. `genpin_tail_step_seconds_total` now shows
where the slowest 1% are, and each table below was read with it.

## Method

Shared Zen 5 virtual machines whose network is a tunnel on their own cores, 2M items, 1% of replies 100 ms late. Trials are of 5 or 6 s, single, back to back on one cluster, and switched without a restart.
Their answers were not checked. "Robbed" adds a thief that takes 15% of each gateway's and replica's cores in bursts of 3 ms, on top of what the hosts stole. Two equal trials differed by up to 3 ms when quiet and 6 when crowded,
so smaller differences say nothing.

## The first four changes, each taken out of the whole

Half of the cluster: 4 sets of 4 eight-core replicas, and 8 four-core gateways, at 100,000/s. Seed 90429. The hosts stole 1%.

| | p50, ms | p99, ms |
|---|---|---|
| All | 13.6, 14.1 | 29.5, 32.8 |
| Without the yield after each slice | 18.2 | 43.0 |
| With the old hedges (1.25 quartiles + 1 ms, a tenth) | 13.5 | 33.8 |
| With groups of 16 in place of a batch cut evenly. Planning takes 1.45 ms in place of 1.05. | 13.8 | 33.5 |
| Without preparing a frame before it joins (below) | 14.1 | 32.1 |

The yield matters most, and only because the rests are gone: the threads that carry a frame in and out otherwise each wait out a scanning thread's turn. Taking the rests out alone was not timed here. An earlier probe gave it 3 to 5 ms of p99.
Here a frame spent 6.5 ms in a replica of 9a81d4b, and 3.6 now, for 92 cores in place of 68.

The same replicas with 20 gateways:

| | p99, ms | Robbed |
|---|---|---|
| 9a81d4b | 38.5, 39.7 | 63.8 |
| The four changes, and preparing first | 29.3, 33.6 | 47 to 76 |
| Without preparing first. A frame takes 8.0 ms in its replica, robbed, in place of 6.4 to 7.6. | | 54.0 |
| Choosing a copy by its latency, in place of its spare cores | 27.5 | 48.9 |
| That, in 2 sets of 8 | 32.1 | 41.1 |

With 8 gateways, which were 60% busy, the robbed p99 was 69 to 72 and most of the tail waited at the intake. **A gateway needs to be under half busy.**

## What the whole cluster showed

32 replicas and 32 gateways at 200,000/s, seed 583212. The hosts stole 2 to 5% on average, but up to a quarter of single machines, and that moved from minute to minute.

**One set tipped over.** Its frames took 30 ms and the others' 4, and p99 was 77 to 244 when robbed. We blamed the index, since that set also rescored a quarter more rows. That was wrong: counted work differs by 3% between the sets.
The set had several starved machines, and the rules made it worse. One patience served all sets, so the slowest set's frames were the ones that were overdue, and it got the hedges too.

| Change | Without | With | |
|---|---|---|---|
| A patience for each set. Time in the replica, for the slowest 1%, in 4 sets. | 27 ms | 6, 6 | In 2 sets, where nothing tipped, it made no difference. |
| Overdue after 1.2 quartiles, not 1.1. The same measure. | 33 ms | 6, 6 | Hedges fall from 13% of frames to 9%. Robbed in 2 sets, 1.3 gave a p99 of 50.8 against 53.8. |
| A slow gateway sits out in the client's turns. p99, in two pairs of trials. | 38.8, 46.2 | 29.5, 53.3 | The hosts' noise hid it. Mean planning and merging fell by a fifth in both pairs, and a starved gateway gets an eighth of its share. |
| 2 sets of 16, not 4 of 8. Robbed p99. | 77 to 244 | 51 to 57 | Quiet, they are alike: 31 to 37, and 30 to 53. |

So wide sets beat short passes on uneven machines: more copies leave more room to go round a starved one.

## What lost

All on the whole cluster in 2 sets, robbed, against a p99 of 53.8 ms with none of them.

| Variant | Why we tried it | p99, ms |
|---|---|---|
| Spinning for 3 ms before a scanning thread sleeps | An idle virtual core is slow to wake | 54.7, for 21 more cores |
| That, with each thread pinned | Saturated replicas were a tenth idle | 51.5, for 34 more cores |
| That spinning, and scanning a stuck slice again on another thread | One stolen core holds up every frame | 51.6 |
| Sleeping locks in place of spinning ones, which the other rows had | A lock's holder may lose its core | 54.4 |
| Leaving one core to the network unless frames are behind | | 56.6 |
| Slices of 8 runs, as they are, in place of 4 | Shorter slices would let the network in sooner | 50.7. In 4 sets, slices of 2 and 1 were no better than 8 either. |
| Weighing latency by its 8th power, not its 4th | | 67.5 against 42.5, on the half cluster |
| Waiting 3 ms for a batch's last group, not 1 | | 47.2 against 47 to 76, on the half cluster |

None is clear of the noise, so none was kept. The scheduling inside a replica is not the limit. Robbed, a frame's 8 ms there are mostly the pass itself, on five cores' worth of time.

## One machine

The changes were tuned on separate machines below their peak. On one machine we wanted a lower p99 than 9a81d4b's at the same rate, and no lower peak. **The peak held, and p99 missed by far.**

9a81d4b and 50bb079 took turns on an otherwise idle virtual machine with 32 Zen 3 cores (AMD EPYC, family 25, model 1; AVX2, no AVX-512 VNNI). Each turn was
`bench/run --hosts 4 --rate 20000 --seed 882285870 --rollout-timeout 90`, and then 80,000/s for 8 s on a new cluster. The first lasts 60 s, or until the rollout ends, which made it 73 to 82 s for 50bb079.
The checker passed all six, with a recall of 1 in every sampled answer. None was sustained. The peak's answers were not checked.

| In the order of the runs | 9a81d4b | 50bb079 |
|---|---|---|
| At 20,000/s: p50, ms | 28.5, 28.7, 27.4 | 34.6, 34.6, 34.8 |
| p99, ms | 43.0, 42.2, 39.9 | 278.5, 99.3, 501.8 |
| The worst window's p99, ms | 49.2, 46.3, 44.8 | 647.2, 200.7, 737.3 |
| Refused, % of those sent | 24.3, 22.5, 15.8 | 11.3, 18.4, 4.9 |
| Late, % of those sent | 1.6, 1.4, 0.8 | 32.5, 26.7, 40.3 |
| Complete within 40 ms, a second | 14,809, 15,203, 16,684 | 11,241, 10,977, 10,969 |
| Replicas' µs for each request sent | 1,134, 1,111, 1,120 | 1,203, 1,176, 1,216 |
| The gateway's | 126, 123, 127 | 199, 191, 194 |
| The rollout, s | 47, 41, 38 | 74, 77, 68 |
| At 80,000/s: complete, a second | 15,713, 15,612, 17,280 | 19,669, 17,571, 19,260 |
| Complete within 40 ms, a second | 4,826, 4,767, 8,223 | 4,528, 4,289, 4,683 |
| p99, ms | 65.3, 71.7, 63.7 | 116.2, 109.1, 116.7 |

The rate was a poor choice for this processor: it is above both peaks, so this compares two ways of being overloaded. 9a81d4b refuses more and answers the rest in time. 50bb079 admits more and answers a third of all requests late,
and the less it refused, the higher its p99. Its median peak is 23% higher, but at 20,000/s an answer costs the same CPU in both, 1,500 to 1,690 µs. It gets its extra answers from more cores: 28 of the 32, against 25.

A Zen 5 machine, without faults, agreed. These are three alternated runs of 8 s each, on seed 418826, whose answers were not checked:

| | 9a81d4b | f21af6e |
|---|---|---|
| At 20,000/s: p99, ms | 34, 31, 28 | 38, 60, 64 |
| At 80,000/s: complete, a second | 31,300, 30,400, 31,200 | 20,700, 22,500, 25,500 |

So here the peak fell too, by a quarter. A fourth run at 20,000/s, minutes later, had a p99 of 21 ms, so the host's crowding matters much. In that one, two thirds of the slowest 1%'s time was in the replicas.

**The cause was not measured.** One guess is that replicas without rests crowd out the gateway and the loading, which share their cores here. Another is that their shorter passes spend the machine's memory bandwidth
on fewer queries each, which separate machines have more of. The next step is to take the four changes out one at a time on one machine. Tuning only on separate machines, and timing one machine last, was a mistake.

## Mistakes in measuring

- Load generators began seconds apart, as each first read its file. They now take `--start-at`.
- One two-core load machine had 42% of its time stolen, ran 50 to 80 ms behind its schedule, and set the whole cluster's p99 at 100 to 140 ms, while the gateways saw 28. Load machines now have four cores. Read each one's lag before a figure.
- Choosing by latency first measured copies against the patience. On a fast network a copy that had never answered then got a 256th of its share. Now all quick copies count alike.

## Five minutes, through a rollout

32 replicas in 2 sets at 200,000/s, seed 546501, with a `publish` and a killed replica. These are all the runs that were made, in order, on the same machines. Every answer was complete, and the checker clean.

| Run | Commit | What changed | p99, ms | Windows with over 1% late, of 291 | The worst | The worst in the rollout |
|---|---|---|---|---|---|---|
| 1 | 30b879d | | 30.7 | 11 | 2.08% | 2.08% |
| 2 | e51afe0 | A serving node rests between the steps of a load | 41.0 | 94 | 6.07% | See below |
| 3 | e51afe0 | The least stolen machines send the load | 27.9 | 1 | 1.09% | 0.07% |
| 4 | cbc1ed4 | The last changes to the scan. 43 further machines fetched a 40M index meanwhile. | 35.0 | 16 | 1.32% | 1.32% |

**The first run missed in its rollout.** Loading has a low priority, but its traffic has none: for 15 s the replicas' machines spent ten more cores outside their process, and all copies did so at once. Resting after each step for one to four times its length
stretched a `publish` from 52 s to 71 to 93. Its gain by itself is the step from 2.08% to 0.07% at best, and the fourth run shows that it is not enough on crowded hosts. Pacing the bytes within a step, or letting few copies of a set load at a time, is what to try next.

**The second and third missed at the load machines.** In the second, the three generators that were not starved saw worst windows of 30 ms, while one with up to 42% stolen saw 108. Keeping their cores awake with idle-priority loops did not help.
Small machines were stolen from far more than large ones, so the next run should send from eight-core machines. The rule counts at the client, so these are misses.

No stall showed when the old generation was freed ([keeping-memory](keeping-memory.md)). The third run has one second with a p99 of over 60 ms, 40 s after its cutover. We did not find its cause.

**The distance from the floor.** The third run's slowest 1% took 23 ms in the gateway and 28 at the client, against a floor of 11. The scan's two passes are 9 of the 17 ms between, and the rest is stolen time and the patience's margin.

## 40M items with `--mean-recall 0.95`

One run, on 64 replicas in 8 sets; `docs/performance-hosts.md` has its figures. A frame took 3.2 ms in its replica, less than at 2M, and yet p50 was 6 ms higher. The gateway is what grew: 4.2 ms of gathering, planning and merging in place of 1.6,
and eight sets to wait for in place of two. Its slowest 1% spent 9.6 ms in the gateway's own steps, 8.7 until the hedge, 7.3 in the network and 9.0 in the replica. Eight-core gateways would plan a batch in half the time, and four sets would halve the frames. Neither was tried.

**The upload** ran at 92 to 145 MB/s. The store's machine takes each byte in and sends two thirds of them on to other volumes, and its tunnel's two threads were each over half busy, while SeaweedFS used 1.4 cores. The earlier 70 MB/s fits an upload
on one thread ([rollouts-without-idle-cores](rollouts-without-idle-cores.md)). From export to acknowledgement took 104 + 367 s.

The guarantee was not run at 40M. Its scan costs 4.1 ms a query and 170 core-ms a pass on crowded hosts ([sieve](sieve.md)), where 16 sets can bear about 1.5 and 150.

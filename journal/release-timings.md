# The timings of 0.8.0 on one machine

## The problem

The feed's sustained rate came from one run with 501 answers checked, and nobody had timed it after two hours' writes, with stolen time, in overload or through the table of faults.
These are all the runs that were made to fill that in, in their order. Each letter is a fresh virtual machine of 32 Zen 3 cores, with AVX2 only, at 2M items.
A full run is `bench/run --rate R`: 60 s with a rollout and a killed replica, on 64 shards with three copies in four processes, over streams.
The checker passed every full run, on a sample of 10,020 requests less those refused. The worst recall on A and B was 0.997.

## A feed, before the last fixes

A ran ff9ac3f3 with seed 3378911, and B fb5dedb4 with seed 3669250. The rate rose after a success and fell after a miss.
Aged runs had 85% of the highest rate sustained, and those with `--steal 5` had 80%. On A those are shares of 2,000.

| Machine | Run | Requests/s | Stolen by the host | Sustained | Late | Refused | p50, p99, worst 10 s, ms | CPU µs an answer | `publish`, s |
|---|---|---|---|---|---|---|---|---|---|
| A | | 3,000 | 13.1% | No | 19% | 11% | 25, 102, 193 | 8,105 | 56 |
| A | | 2,400 | 3.6% | No | 3.9% | 0 | 17, 75, 133 | 9,406 | 42 |
| A | | 1,920 | 18.7% | No | 11% | 21% | 16, 111, 171 | 11,410 | 38 |
| A | | 1,536 | 6.2% | No | 2.5% | 0 | 12, 49, 69 | 12,619 | 45 |
| A | `--aged 120` | 1,700 | 5.0% | No | 1.5% | 0 | 14, 44, 67 | 12,324 | 42 |
| A | `--steal 5` | 1,600 | 14.8% | No | 12% | 12% | 15, 161, 299 | 11,663 | 49 |
| B | | 2,400 | 0.4% | Yes | 0.19% | 0 | 15, 30, 39.2 | 9,780 | 40 |
| B | | 2,760 | 0.1% | Yes | 0.26% | 0 | 16, 34, 39.2 | 8,773 | 42 |
| B | `--aged 120` | 2,346 | 24.1% | No | 46% | 16% | 42, 154, 291 | 9,574 | 53 |
| B | `--steal 5` | 2,208 | 0.8% | No | 0.48% | 0 | 16, 36, 43.8 | 9,605 | 43 |

- **The host decides.** No run with over 3% stolen was sustained, at any rate. With 13% or more, 11 to 21% of requests were refused, even at 1,600/s. Whether cores were idle then was not recorded.
- **`--steal 5` misses 80% narrowly,** by 3.8 ms in its worst 10 s. No lower rate was tried on a quiet host.
- **The aged rate is still unknown,** since both of its runs met a crowded host. At 1,700/s an aged answer took about as much CPU as a new cluster's did at 1,536 and 1,920. Uploads were served with a p99 of 1.1 and 3.6 s.

## Why two hours' writes took too long

Nothing hung. The harness makes the changes in twelve calls, one after another, and each waits 7 to 11 s for its fence. That took 106 s on B, beside 42 s for the takedowns and 25 for the uploads.
A whole aged run took 255 s there and 340 on A, against 130 for a new cluster. Only our time limits were too short.
An aged run is harsher than a real day, since the staged run is sent all 90,000 earlier uploads at once, during the load. A real export would hold most of them.

## Faults and overload

[The manual](../docs/performance-faults.md) has the rows. The search on A failed 2,000/s, and held 1,600, 1,790 and 1,890. That machine lacked HAProxy, so B played the last two rows at the same rates.
The paused replica missed with 98.09%. Its median was already 22 ms before the pause, against 13 in other rows, and nothing was late in its second half. So we suspect the 6.5% that was stolen, and did not repeat it.
Under 2% was stolen in each other row.

On four cores of A, 400, 500 and 529/s held, and 559 and 625 failed. Three times 529/s got 113% of it in time, with nothing stolen.
With `--transformer` on a quiet B, 300, 240 and 192/s all failed, where the search stops. We had expected about 330/s from the CPU, and did not find why. So overload with that tower is unmeasured.

## Against 0.7.0

481b4d8b and ff4c4dbe took three turns each on machine C, with seed 8686096 for the feed and 3737846 for plain requests. Each program's rate rose after a success and fell after a miss. The worst recall was 0.99.
A few fixes to repeats, seals and rollouts came after ff4c4dbe, and were not timed.

| Traffic | Program | Requests/s | Stolen | Sustained | Late | Refused | p50, p99, worst 10 s, ms | CPU µs: replicas, gateway, all | `publish`, s |
|---|---|---|---|---|---|---|---|---|---|
| Feed | 0.7.0 | 800 | 0.1% | No | 0.57% | 0 | 11, 33, 61 | 26,045, 2,584, 29,981 | 47 |
| | 0.8.0 | 2,760 | 2.1% | No | 0.88% | 0 | 17, 39, 48 | 6,845, 1,147, 8,367 | 37 |
| | 0.7.0 | 640 | 0.1% | Yes | 0.16% | 0 | 9, 24, 32 | 29,334, 2,596, 33,569 | 39 |
| | 0.8.0 | 2,464 | 3.4% | No | 0.49% | 0 | 15, 37, 43 | 7,341, 1,154, 8,917 | 36 |
| | 0.7.0 | 800 | 0.2% | No | 0.41% | 0 | 11, 31, 51 | 25,723, 2,590, 29,654 | 41 |
| | 0.8.0 | 2,200 | 4.0% | No | 0.37% | 0 | 13, 34, 44 | 7,771, 1,136, 9,358 | 33 |
| Plain | 0.7.0 | 15,000 | 8.8% | No | 9.3% | 2.0% | 19, 92, 169 | 1,343, 183, 1,555 | 43 |
| | 0.8.0 | 15,000 | 0.1% | Yes | 22 requests | 0 | 11, 19, 23 | 1,344, 163, 1,528 | 27 |
| | 0.7.0 | 13,043 | 0.1% | Yes | 3 requests | 0 | 11, 19, 21 | 1,612, 175, 1,816 | 36 |
| | 0.8.0 | 16,500 | 0.3% | Yes | 0 | 0 | 12, 21, 25 | 1,202, 157, 1,378 | 27 |
| | 0.7.0 | 14,347 | 6.4% | No | 1.6% | 0 | 16, 43, 52 | 1,367, 179, 1,573 | 40 |
| | 0.8.0 | 18,150 | 2.2% | No | 0.47% | 0 | 14, 35, 46 | 1,104, 153, 1,274 | 29 |

The stolen time fell unevenly, so neither ratio is settled. It came and went in spells about as long as a pair of turns.

- **The feed.** 0.8.0 sustained none of its three, and all had 2 to 4% stolen, against 0.2% at most for 0.7.0. Its worst 10 s at 2,760/s were still shorter than those of 0.7.0 at 800.
  Machine B's 2,760 is 4.3 times the 640 of 0.7.0. The goal was three times the 1,680 that 0.7.0 answers in time without writes or faults, and it is 1.6 times.
- **Plain requests.** 16,500 against 13,043 would be 1.27 times, but both misses of 0.7.0 had over 6% stolen, and 0.6.0 sustained 16,134 on a quiet host. So the goal of 1.2 times is not shown.
  At 15,000/s the replicas took the same CPU, and the gateway a tenth less. `publish` was faster in every pair.

## Against the baseline

[The baseline](baseline.md), 6fd8816, and 424da81c took three turns each on machine D, each with its own `bench/run --seed 9760608 --rate 15000 --seconds 30 --sample 2000`.
The baseline has a process for each of the 192 copies, and 0.8.0 has four. These runs are shorter than a sustained rate needs, and the checker passed 1,906 to 2,004 answers of each.
Under 0.1% was stolen, but for 1.4% in the last run of 0.8.0.

| | Baseline | 0.8.0 |
|---|---|---|
| 99% within 40 ms in every 10 s | No, no, no | Yes, yes, yes |
| Late | 30%, 25%, 27% | 0, 0.07%, 0.03% |
| Refused | 3.6%, 4.1%, 3.4% | 0, 0, 0 |
| Median, ms | 26, 25, 25 | 12, 12, 13 |
| p99, ms | 414, 365, 410 | 22, 20, 24 |
| CPU µs for each request sent | 960, 923, 926 | 1,577, 1,561, 1,488 |
| Worst recall | 0.975, 0.98, 0.98 | 0.995, 0.995, 0.995 |
| Seconds for the rollout | 27, 24, 24 | 33, 28, 28 |

So 0.8.0 holds a rate that the baseline does not, with an eighteenth of its p99. It takes 1.7 times the CPU at this rate, and its rollout 4 to 6 s longer. The baseline guarantees no recall.

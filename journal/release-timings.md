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

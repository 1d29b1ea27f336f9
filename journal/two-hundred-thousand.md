# 200,000 requests/s on separate machines

All runs are single, on shared AMD EPYC (Zen 5) virtual machines whose network is a tunnel on their own cores. 1% of replies were 100 ms late. CPU is of the replica processes.

## 2M items, seed 360913: 32 eight-core replicas and 24 four-core gateways

Trials of 10 to 15 s, with no rollout. In the rows marked *, one replica had not joined.

| Code | Sets × copies | Passes | Overdue after | Rate | µs | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|
| First rotated codes | 8 × 4 | Every 6 ms | 1.5 quartiles | 90,000 | 909 | 17 | 35 |
| The same | 8 × 4 | Every 6 ms | 1.5 | 200,000 | | | 44 and 67% refused |
| The same * | 8 × 4 | Every 9 ms | 1.25 | 200,000 | | | 37% refused |
| faad979 * | 4 × 8 | Every 9 ms | 1.25 | 200,000 | 528 | 23 | 45 |
| faad979 * | 4 × 8 | Every 6 ms | 1.25 | 200,000 | 609 | 20 | 37 |
| faad979 * | 4 × 8 | Every 4 ms | 1.25 | 200,000 | 698 | 18 | 32 |
| f85ccee | 4 × 8 | A rest of 2 ms | 1.25 | 200,000 | 633 | 18 | 35 |

The load hosts began up to 3 s apart, so these short trials' CPU is about a tenth too low.

We had planned on rows of 16 and a period of 6 ms or more, as the skeleton had. Both guesses were wrong for a small catalog. With few runs in a set, one set had 20% more work than the mean, and four copies leave
no room for that. The tail is the hedged request, which waits for more than two passes. So a millisecond of pass costs 2.5 of p99, and spare cores are best spent on short passes.

Then 300 s on f85ccee, with a `publish` (64 s) and a killed replica: all 59,998,837 complete, the checker clean, 664 µs, p50 18.0 and p99 35.2 ms. **It was not sustained:** 48 of the sliding 10 s windows had over 1% late,
the worst 3.4%, where the median window had 0.25%. The late answers came in about ten bursts of 100 to 300 ms. Each hit all gateways at once, and half of them lay far from the rollout.
Gateways' own steps were never slow, but 24 of 31 replicas had held frames for over 25 ms.

We read that as one hiccup made large by our own rules. Any copy that was behind was passed over, so the last one that kept up got eight times its share, and then the next. And every link had eight
hedges saved, which is 180 ms of a set's traffic when all gateways spend them together. Now at most a third of a set is passed over, and three hedges are saved.

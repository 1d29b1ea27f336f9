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

Two more runs of 300 s followed, on other replica machines and seed 697860. All answers were complete, and the checker was clean. Neither was sustained. The hosts stole three times as much CPU as in the first run.

| Code | p99, ms | Worst window's p99 | Windows with over 1% late | Median window's late share | Frames held for over 60 ms |
|---|---|---|---|---|---|
| f85ccee, as above | 35.2 | 63.0 | 48 | 0.25% | 1,714 |
| 69c650c, with those two changes and groups of 16 | 40.8 | 61.9 | 187 | 1.12% | 0 |
| 3cc1b7b, unloading spread over 30 s in place of 4 | 38.6 | 46.0 | 66 | 0.76% | Not counted |

The pile-ups in replicas were gone in the second run. Its worst seconds, as in two rollouts before, were the four in which all nodes freed the old generation. Spreading that out halved the worst window's late share. We did not
find what stalls a node as it frees memory. The higher usual tail may come from the hosts, or from groups of 16, which made 40% more frames. We did not run the two apart, and that is the first thing to try.

## 40M items, seed 854675: 192 eight-core replicas and 40 four-core gateways

Trials of 8 to 12 s on 44a3cf1, all on the same machines. The controllers were restarted with another `--row-width`, and each recut took under a minute.

| Sets × copies | Offered | Answered | p50, ms | p99, ms | Mean ms in a replica | Mean ms for all shards | Replica cores in use |
|---|---|---|---|---|---|---|---|
| 64 × 3 | 80,000 | All | 37 | 110 | 4.9 | 31 | 685 |
| 32 × 6 | 80,000 | All | 28 | 54 | 5.5 | 22 | 818 |
| 16 × 12 | 80,000 | All | 29 | 53 | 7.5 | 23 | 956 |
| 64 × 3 | 200,000 | 70% | 53 | 142 | 7.2 | 47 | The load hosts began 8 s apart |
| 32 × 6 | 200,000 | 83% | 50 | 126 | 11.8 | 43 | 1,023 |
| 16 × 12 | 200,000 | 93% | 50 | 99 | 17.0 | 44 | 1,167 |
| 16 × 3, a quarter of the machines | 25,000 | All | 29 | 59 | 8.3 | 25 | 256 |
| The same | 50,000 | 75% | 44 | 122 | 12.6 | 36 | 275 |

**No layout keeps 40 ms, and each fails in its own way.** Wide rows fail in the network: at 64 × 3 a frame is 5 ms in its replica and the round takes 31, with 10,000 frames a second through each gateway's tunnel, and half of the
rounds wait for a hedge. Narrow rows fail in the scan. The two quarter runs had 58 and 111 queries in a pass, at 10.2 and 7.5 ms each. That is about 4.5 ms a query, and 330 core-ms for each pass of each row.
The plan allowed 3.8 ms in all.

We had taken the pass for 86 ms, from the codes alone. But a query also reads 300,000 rows of 128 bytes, so a pass of 100 reads half of all rows, which is twice the bytes of the codes. The search alone, on one of these machines, took 5.9 ms
in passes of 100 and 4.2 in passes of 400. Huge pages were not the cause: 92% of a replica's memory was in them.

A long run at 16 × 12 with a `publish` was begun and given up. Its upload ran at 70 MB/s, so the cutover would have come after the run's end. So no 40M rollout was measured, and nor was `--mean-recall` in a cluster.

What is left to try, in order: rows of 4 bits under a bound like the looks', rotations for groups of items (a fifth less in the prototype), and a threshold nearer the 200th score (a fifth less if it were exact).

## One machine

`bench/run --hosts 3 --seed 918274` on a 32-core machine without AVX-512, alternating. Each had a rate that we expected it to hold, and neither did.

| Run | 3368a36 at 7,500/s: within 40 ms a second, and p99 | 3cc1b7b at 30,000/s |
|---|---|---|
| 1 | 3,400, 61 ms | 14,400, 46 ms |
| 2 | 4,600, 58 ms | 15,700, 41 ms |
| 3 | 4,300, 59 ms | 14,300, 47 ms |

On a Zen 4 machine, without faults, four replicas answered at most 42,000/s and three 46,000/s, at about 590 and 530 µs in the replicas. Nearly all cores were then busy, with a quarter of the scan in sweeps.

## The long runs of 0.3.0 and 0.4.0

### 2M items

200,000 requests/s for 300 s, with a `publish` and a killed replica. There are 32 replicas in 2 sets and 29 gateways, with seed 546501. The load machines are the least stolen of 40.

| Commit | Within 40 ms | p50, ms | p99, ms | Worst 10 s: late, and p99 | Stolen: replicas, gateways, load | Cores in use: replicas, gateways |
|---|---|---|---|---|---|---|
| e51afe0 | 99.88% | 14.3 | 27.9 | 1.09%, 40.9 | 0.8%, 1.9%, 2.7% | 162 of 256, 27 of 116 |
| cbc1ed4 | 99.52% | 16.5 | 35.0 | 1.32%, 43.4 | 2.8%, 4.5%, 6.4% | 153, 27 |
| e51afe0, with 32 gateways and load machines as they came | 98.92% | 14.9 | 41.0 | 6.07%, 74.2 | 0.6%, 2.1%, 7.1% | 162, 29 |

One more run, of an earlier commit, had a p99 of 30.7 ms and 2.08% late in its worst window. In each run all 60 million answers were complete and kept the cutover, and the 10,395 or more that were checked by brute force lacked no item.

The misses follow stolen time. The first run missed in one of its 291 sliding windows, the last, when a load machine had 29% of its time stolen. The worst window of its rollout had 0.07% late.
In the third, gateways measured a p99 of 23 ms, and one starved load machine had four fifths of the late answers. The second also had over 1% late early in its rollout.

With a further 15% of the servers' time stolen on purpose, a trial of 6 s had a p99 of 48 ms. On half as many replicas, one of an earlier commit refused a sixth of the requests.

| ms in the first run | Gather | Plan and join | Until the hedge | Network | Replica | Merge |
|---|---|---|---|---|---|---|
| A gateway's slowest 1% | 0.7 | 1.6 | 9.7 | 4.3 | 6.2 | 0.5 |

The way between client and gateway adds about 4 ms.

### 40M items

**With `--mean-recall 0.95`**, 64 replicas in 8 sets and 40 gateways took 200,000 requests/s for 300 s, with a killed replica. That is commit cbc1ed4 and seed 546501, with float16 vectors in the export.
A `publish` ran throughout, but its cutover came after the load had ended.

| Complete | Within 40 ms | p50, ms | p99, ms | Worst 10 s: late, and p99 | Stolen: replicas, gateways, load | Cores in use: replicas, gateways |
|---|---|---|---|---|---|---|
| All 59,997,078 | 98.9% | 20.1 | 40.7 | 2.4%, 48.1 | 3.7%, 3.2%, 4.7% | 304 of 512, 49 of 160 |

The 10,395 answers that were checked by brute force had a mean recall of 0.967, and the worst 0.5. They broke no other rule.

**With the guarantee**, the last measurement is of release 0.3.0, on 192 replicas and 40 gateways, with seed 854675. These are trials of 8 to 12 s, with no rollout and no lost replica.
The scan has since become 1.2 times cheaper.

| Sets × copies | At 80,000/s: p50 and p99, ms | At 200,000/s: answered | p50 and p99, ms |
|---|---|---|---|
| 16 × 12 | 29, 53 | 93% | 50, 99 |
| 32 × 6 | 28, 54 | 83% | 50, 126 |
| 64 × 3 | 37, 110 | 70% | 53, 142 |

Narrow rows are limited by the scan, and wide ones by the gateways' network.

# Keeping the tail short near the peak

## The problem

One machine sustained 40% of its peak ([one-machine.md](one-machine.md)). Hedges lengthened every pass, each copy read all of its shards for a part of the queries, and a gateway paid 390 µs for each group of six.

## All changes together

These are three alternated runs of 84192e8 and of a build with these changes, on 32 Zen 3 cores, with 2M items in 64 x 3 copies and seed 4471903. Both have the same scan, and the later one also has the new placement.
The windows are 1 to 10 s long, and the checker did not see them, so they show no sustained rate. The second run after the changes lost 105 core-seconds to the host, and the others 1 to 26.

| Four replica processes | Before | After |
|---|---|---|
| 200/s: p99, ms | 7.0, 7.6, 7.8 | 4.1, 4.7, 3.9 |
| 200/s: all CPU, ms a request | 8.7, 8.5, 10.2 | 10.8, 10.4, 10.9 |
| 14,000/s: p50, ms | 16, 18, 23 | 11, 13, 12 |
| 14,000/s: p99, ms | 55, 91, 134 | 17, 22, 19 |
| 14,000/s: the gateway, µs a request | 243, 242, 242 | 202, 202, 214 |
| The same, as a publish begins and a replica is killed: p99, ms | 65, 69, 215 | 56, 203, 45 |
| Of those, refused | None | 0, 0.8%, 0 |
| 45,000/s offered: answered | 43%, 38%, 40% | 48%, 47%, 55% |
| 45,000/s offered: answered within 40 ms | 20%, 14%, 17% | 45%, 42%, 53% |
| **192 processes** at 6,000/s, with those faults: p99, ms | 410, 354; one run was cut off | 74, 249, 72 |
| Of those, refused | None | 0, 11%, 0 |

So the tail without faults is short now, and what is left comes with the publish and the kill. One untested suspect is that `cluster up` gives each of four replicas a quarter of the cores, so three cannot use the fourth's.
The probe's loss of 11 to 18% on 192 processes came back only in the run that had much time stolen, and as refusals. That suggests plain overload, but does not prove it.

## Each change by itself

`bench/gateway.py` alternated the variants on four crowded Emerald Rapids cores. The figures are medians of three. Three copies of one program differed by 3% in CPU, and by a fifth in latency.

| 1M items on four processes, at 3,000/s | p50, ms | p99, ms | Hedges for each first frame | Gateway, µs | Replicas, µs |
|---|---|---|---|---|---|
| Before | 14.5 | 43 | 12% | 178 | 1,004 |
| Hedges allow for queueing | 14.2 | 35 | 8% | 177 | 994 |
| And copies divide their shards | 7.0 | 28 | 24% | 186 | 916 |
| And the cheaper groups below | 5.0 | 31 | 21% | 152 | 908 |
| A second series: the same | 7.7 | 26 | 25% | 185 | 937 |
| And frames keep to a twentieth of shared cores | 10.2 | 38 | 21% | 171 | 921 |
| And a hedge on shared cores waits up to 4 ms more | 8.0 | 26 | 3% | 159 | 901 |

The last two rules matter most in wide rows. With 250,000 items on 48 processes, p99 was 240 ms before, 53 with all but those two, and 16 with them. Replicas then took 555 µs in place of 922.

### Hedging

The probe let a frame wait longer by twice its own copy's queueing. A sick copy would so raise its own bar. We use the median of the set's frames, which one copy in three does not move.

### Dividing

Each copy has a stretch of its set's shards, in proportion to its cores. Only an unfit copy's stretch moves, so the others keep reading what they read.

The probe divided whenever all replicas named one host. With one shard for three copies, that idles two thirds of the processes, and their cores too if those are their own.
So a replica now says which cores it runs on, and copies stand by only if the readers can fill them. Dividing had three consequences that each needed a mend.

- **Every request meets every reader.** So a reader that is twice as slow as the others gives up its shards, and all readers share one patience.
- **The best copy's queue no longer showed load.** A copy that stands by has none, and one reader could fall ever further behind. At the peak on 32 cores, p50 was 171 ms against 35 without dividing. The queue is now taken from the readers that answered.
- **A copy that stands by could be silent unnoticed.** It is pinged as soon as its reader is overdue.

With three replicas on a core each, at 1,700/s, faults cost about what they did. These are three p99 in ms:

| One replica | Taking turns | Dividing |
|---|---|---|
| Runs 10 ms in 100 | 27, 20, 20 | 21, 23, 22 |
| Runs 1 ms in 3 | 21, 26, 23 | 21, 26, 15 |
| Is paused for 3 s | 13, 14, 19 | 16, 17, 16 |
| Like the others, sends 1% of replies 100 ms late | 12, 16, 19 | 14, 18, 14 |

### A group's fixed cost

I expected the context switches to be that cost, and was wrong. With 250,000 items at 5,000/s:

| The gateway, for each request | Switches | CPU, µs | The same, over the scan's in that run |
|---|---|---|---|
| Before | 2.90 | 142 | 0.32 |
| Each worker sleeps on its own semaphore, and the warmest is woken | 2.72 | 142 | 0.32 |
| And a runner waits in `poll`, since `recv` also wakes when its reply is read | 2.59 | 150 | 0.33 |
| And a lane merges small rounds itself | 2.27 | 145 | 0.31 |
| And batches grow with the passes, in groups of up to 16 for a quick tower | 1.85 | 123 | 0.28 |

The first three took a fifth of the switches away, and no CPU that this machine could show. So the fixed cost is spread, and not yet removed.
The profile is flat: ONNX Runtime has 19% of the samples, the workers' planning 21%, and the kernel 19%. The likely cause is that the scan empties the caches between two groups, so that each fetches the tower's code and weights again.
Cores that only the gateway uses would test that.

## The main job afterwards

Short windows without faults had p99 fall from 55 ms or more to about 20. The whole job, with a rollout and a killed replica, gained far less:
at 12,000/s on Zen 3, p99 was 53.0, 47.6 and 49.9 ms at ac3190a, and 64.3, 48.9 and 57.1 at 769a8c3, in turn. Neither sustained the rate.
The gateway took 204 to 211 µs against 241 to 267, and the rollout 62 to 72 s against 68 to 88. [main-job-tail.md](main-job-tail.md) traces that tail to the kill.

For comparison, these were the figures of 0.4.0:

**On a Zen 3 machine, 20,000 requests/s are not sustained through a rollout, and p99 is worse than 0.3.0's.** The peak is higher than 0.3.0's there, and lower on Zen 5.

These are ranges of three runs each, taken in turn, with 2M items in 64 shards, four replica processes, streams and seed 882285870. The processor has AVX2 and no AVX-512 VNNI.

| | 0.4.0 (50bb079) | 0.3.0 (9a81d4b) |
|---|---|---|
| **20,000/s offered, through a `publish` with a replica killed** | Not sustained | Not sustained |
| Complete answers a second | 16,300 to 19,000 | 15,100 to 16,800 |
| Of those, within 40 ms | 11,000 to 11,200 | 14,800 to 16,700 |
| Refused | 5 to 18% | 16 to 24% |
| p50, ms | 35 | 27 to 29 |
| p99, ms | 99 to 502 | 40 to 43 |
| CPU µs for each answer | 1,500 to 1,690 | 1,500 to 1,690 |
| The rollout, s | 68 to 77 | 38 to 47 |
| **The peak: 80,000/s offered for 8 s, without faults** | | |
| Complete answers a second | 17,600 to 19,700 | 15,600 to 17,300 |
| Of those, within 40 ms | 4,300 to 4,700 | 4,800 to 8,200 |
| p99, ms | 109 to 117 | 64 to 72 |

The first part is `bench/run --hosts 4 --rate 20000 --seed 882285870 --rollout-timeout 90`, and the checker passed all six runs. The peak is `Benchmark.run` of `tools/harness/benchmark.py` on a new cluster, and its answers were not checked.

20,000/s is more than either release answers on this machine, so the table describes overload. Replicas take 85% of the CPU.

On a crowded Zen 5 machine, in three alternated runs of 8 s without faults (seed 418826), p99 at 20,000/s is 38 to 64 ms against 0.3.0's 28 to 34. The peak is 20,700 to 25,500 a second against 30,400 to 31,300.

## 0.6.0 against 0.5.0 and the baseline

0.6.0 (54c4ea6), 0.5.0 (769a8c3) and [the baseline](baseline.md) (6fd8816) took turns at the job of `bench/run --seed 9270433`: 2M items in 64 shards with three copies, over streams.
`experiments/request_path/table.py` runs a turn of both tables for the two releases. The processor has AVX2 only, and the checker passed every run of the job.

| Program | Replica processes | Requests/s | Time stolen | Sustained | Late or refused | p50, ms | p99, ms | `publish`, s |
|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 4 | 14,875 | 0.0% | Yes | 0.04% | 12.0 | 22 | 31 |
| | | 16,134 | 0.1% | Yes | 0.10% | 14.0 | 27 | 37 |
| | | 17,500 | 0.6% | No | 0.45% | 16.8 | 36 | 46 |
| 0.5.0 | 4 | 8,700 | 0.9% | Yes | 0.21% | 11.7 | 33 | 84 |
| | | 9,207 | 0.5% | Yes | 0.34% | 12.0 | 35 | 71 |
| | | 9,744 | 2.6% | No | 3.3% | 14.7 | 52 | 75 |
| 0.6.0 | 192 | 7,480 | 0.1% | No | 1.4% | 15.4 | 48 | 27 |
| | | 8,800 | 0.6% | No | 5.7% | 17.9 | 84 | 29 |
| Baseline | 192 | 6,750 | | No | 14% | 14.3 | 140 | 25 |
| | | 9,000 | | No | 19% | 16.8 | 228 | 26 |
| | | 12,000 | | No | 28% | 20.5 | 432 | 29 |

So on one machine, run a few replica processes and not one for each copy. The baseline guarantees no recall, and takes about 0.6 of the CPU that 0.6.0 does in the same layout.

Without faults, in windows of 4 s in the same three turns. These answers were not checked.

| Four replica processes | 0.6.0 | 0.5.0 |
|---|---|---|
| 200/s: p99, ms | 4.6 to 5.1 | 8.2 to 8.3 |
| 200/s: the gateway's CPU µs a request | 944 to 1,108 | 806 to 916 |
| 12,000/s: p99, ms | 17 to 25 | 47 to 79 |
| 12,000/s: the gateway's CPU µs a request | 185 to 191 | 258 to 281 |
| The peak on streams, answers a second with 30,000 offered | 22,100 to 22,400 | 16,200 to 17,500 |
| At that peak, the gateway's CPU µs an answer | 157 to 162 | 237 to 248 |
| Unary calls as a share of that peak | 93 to 100% | |
| JSON | 78 to 90% | |

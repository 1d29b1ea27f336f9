# What made the main job's tail, and its slow publish

## The problem

Without faults, p99 was about 20 ms at 60% of the peak. With the rollout and the killed replica it was 50, and `publish` took 62 to 72 s ([sustained-rate.md](sustained-rate.md)).
`bench/run --timeline` now prints each second's latency beside the busy cores and the rollout's events.

## The kill makes the tail

We suspected loading, publish's checks, and the killed replica's idle cores. But the kill alone gives the whole tail, with no rollout at all.
Switches took turns every 1.3 s on one cluster: 32 Zen 3 cores with nothing stolen, 2M items, four processes, seed 5150311, 10,870/s of a peak of 18,100. Each figure is from two windows of a second.

| p50 and p99 in ms, and hedges for each first frame | Four replicas | Three |
|---|---|---|
| As it was | 11, 22, 1% | 13, 45, 12% |
| Twice the scanning threads | 14, 53, 7% | 13, 32, 15% |
| Four times | 16, 30, 8% | 16, 37, 20% |
| A replica that is behind does not yield | 13, 30, 9% | 17, 55, 9% |
| 3 ms between batches | 13, 24, 2% | 15, 74, 12% |
| **No shard moves and no frame is hedged until 20 ms later** | 11, 18, 0% | **11, 21, 0%** |
| That, and twice the threads | 14, 24, 0% | 12, 22, 0% |

So the cure for a slow reader was the cause. After the kill, most sets have two readers. One that fell behind gave all its shards to the other, which doubled that one's work, and so it fell behind in turn.
Hedges did the same. The copy that takes one reads shards that no other frame wants of it, so it pays for a whole pass: about three times the frame's own work.

Waiting 20 ms longer would lose every request that meets a lost reply or a stopped replica. Two mechanisms replace the old rule:

- **Stretches move a shard at a time.** The readers of one round get the same queries at the same moment, so their times compare well. Each round moves a reader's stretch by up to 1.5%, until they take equally long. Differences under 0.5 ms do not count: without that, an idle cluster's stretches drifted with the order of waking.
- **Busy is not stopped.** Each answer to an earlier frame renews a frame's patience, up to three times its length. A frame that was overtaken, or whose reader answers nothing, is hedged as early as before.

A second series had those two, on another quiet Zen 3 machine, with three replicas at 13,400/s of a peak of 19,700. The windows are as few, so small differences mean nothing.

| Further change | p50 and p99, ms | Hedges | Gateway, µs | Kept |
|---|---|---|---|---|
| None, with about 3 ms between batches | 20, 45 | 7% | 265 | |
| 1.3 ms between batches, about as before | 18, 31 | 7% | 279 | Yes. The longer gap saved a twentieth of the gateway, and cost latency. |
| A reader is passed over 4 ms later, when it would be hedged | 19, 29 | 2% | 267 | Yes |
| A frame of a divided set earns a fifth as many hedges | 19, 34 | 4% | 262 | Yes |
| Both of those | 19, 34 | 5% | 266 | |
| Nothing moves until 20 ms later | 18, 27 | 0% | 255 | No |
| Fixed stretches | 19, 38 | 4% | 263 | No, for the next table |
| 11 scanning threads in place of 8 | 20, 41 | 8% | 268 | No. The killed replica's idle cores do not cause the tail. |
| Groups of 32 | 21, 49 | 5% | 239 | No |

| p99 in ms at 55% of the peak, with 5% stolen | Fixed stretches | Moving ones | And the two rules that were kept |
|---|---|---|---|
| No fault | 25 | 29 | 26 |
| One of four runs 1 ms in 3 | 122 | 62 | 37 |
| One runs 10 ms in 100 | 34 | 35 | 33 |

`experiments/request_path/tail_switches.patch` has the first series' switches and driver. It applies to 89c7f66 with the timeline of 9716b5c.
`tail_switches_2.patch` beside it has the second series', and applies to 53918d0. `alternated_job.patch` adds the driver of the comparison with 0.5.0.

## The loader's rests made the rollout slow

A busy node rested after each step of a load, for one to four times its length. That was meant for the network's work, which has no priority ([request-path.md](request-path.md)), but applied to hashing, loading and copies within one machine too.
Without any rests, `publish` took 42, 36 and 37 s in place of 86, in single runs that had 14 to 32% of their time stolen.
Now a node rests only after a fetch that the controller gave a rate, which it does for the store and between machines, and it loads while it rests.

Then `publish` took 38, 34 and 38 s at 68 to 76% of the peak, with under 1% stolen. Of that, its own checks take 8 to 10 s, loading 14 to 18, the trial 2 and the fence 7.

## Against 0.5.0

Four runs of each took turns on a Zen 3 machine whose stolen time moved between 0 and 27%, with the tallied scan and seed 8830417. [performance.md](../docs/performance.md#the-main-job) has 0.6.0's.

**They give no ratio of sustained rates.** Each build's rates were steps from its first peak, and 0.5.0's first peak fell in a crowded minute: 9,745/s, half of its usual one.
So it was tried only at 3,352 and 3,544/s, which it sustained, and at 4,190 and 3,747/s, which it missed with 8 and 27% stolen. Its `publish` took 56 and 60 s in the quiet runs. Against the 8,200/s that it sustained on another day, 9,148 is 1.1 times. Next time, fix the rates beforehand.

Two results were not expected. The peak was 19,100 and 20,200/s, with 3 to 8% stolen shortly before, which is about what the earlier scan gave on Zen 3. And the gateway now costs more than 0.5.0's.
It went from about 200 to 250 µs between 9716b5c and 368b2af, where the sample became uneven and answers got certificates, and then to about 290 with the tallied scan. These are different machines, and no change was isolated.

## What is left

- **192 processes** answered 6,900/s with a p50 of 35 ms, and refused a fifth. A batch costs 64 frames and a pass of its own at each reader, and five cores were idle while the slowest groups waited "in the network", which is for a thread to be woken. Its `publish` took 82 s, since four nodes of a host fetch at a time.
- **The gateway's cost is not a fixed cost.** On Zen 3 the workers had 38% of its samples, mostly for the threshold, the towers 33%, the lanes with their merges 22%, and the port 7%. A third of all was the kernel's, mostly for waking threads.
  Doubling the batches saved 5 to 11%, and groups of 32 another 10%, both for latency. Half of the tower's time is ONNX Runtime's overhead and `malloc`, which only batches or an evaluator of our own would remove. We built neither.
- **Spare capacity.** `genpin_scan_load_seconds_total` counts each slice's time by `queries / (queries + 32)`. With four replicas it read 0.35 to 0.38 at 55% of the peak, and with three 0.62 to 0.66 at 68%. So it rises with load but reads low by up to a third, and the manual's target allows for that. The 32 is the earlier scan's.

## What the tallied scan costs a gateway

One gateway and two replica processes served 2M items at 6,000/s on a crowded Zen 5 machine, under `perf record`, in two alternated runs of 6 s.
The gateway's own process, without its towers, took 188 and 177 µs a request at 292df4c, against 148 and 127 at 20d366c.

| Samples in the last run | 20d366c | 292df4c |
|---|---|---|
| The sample's `VisitTiles`, `TestPairs` and `ScoreRows` | 848 | 1,499 or more |
| `LossBound` and `ExtraDepthFor` | None | 535 |
| The kernel's switches and unlocking | 2,274 | 2,605 |

So the larger search of the sample and the tally explain most of the rise. Neither has been cut yet.

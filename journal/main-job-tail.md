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

The idle cores do not matter at this rate, so `cluster up` keeps its shares.

## The loader's rests made the rollout slow

A busy node rested after each step of a load, for one to four times its length. That was meant for the network's work, which has no priority ([request-path.md](request-path.md)), but applied to hashing, loading and copies within one machine too.
Without any rests, `publish` took 42, 36 and 37 s in place of 86, in single runs that had 14 to 32% of their time stolen.
Now a node rests only after a fetch that the controller gave a rate, which it does for the store and between machines, and it loads while it rests.

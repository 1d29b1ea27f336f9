# Where a feed's time goes on one machine

## The problem

On 32 Zen 3 cores at 2M items, a feed's peak was 3,700 answers a second, and only 1,520 were sustained with writes, a rollout and a killed replica ([feed-figures](feed-figures.md)). Nobody knew which event cost the rest.
`bench/run --feed --timeline` now tells. A gateway times whole requests, with their look-ups and later rounds, where it had timed the first round of groups.

## The table

These are two single runs of 60 s at f16709d9, with seed 8812047, on one machine whose peak was 4,424/s with the writes and one replica down. The checker passed 501 answers of each, not the usual 10,000, and nothing was refused.
That commit also has a cheaper search, so the gain over 1,520/s is not this entry's alone. The two commits did not take turns.

| Phase | Seconds | p50 and p99 in ms at 2,565/s | At 3,008/s | Late then | Cores then: scanning, the replicas' other work, idle |
|---|---|---|---|---|---|
| Writes alone | 2 to 3 | 14, 26 | 18, 34 | 0.3% | 19.3, 0.5, 6.5 |
| The second of the kill | 1 | 15, 45 | 18, 33 | 0.1% | 16.4, 0.4, 5.8 |
| `publish` checks | 5 to 7 | 15, 30 | 18, 34 | 0.3% | 18.4, 0.4, 5.8 |
| Loading, in a burst of uploads | 10 | 16, 31 | **20, 46** | **2.1%** | 17.8, 3.2, 4.9 |
| Loading | 9 to 13 | 15, 27 | 19, 38 | 0.7% | 17.7, 2.9, 5.3 |
| The trial | 3 | 14, 34 | **19, 44** | **2.3%** | 19.1, 0.5, 6.3 |
| The fence | 7 to 8 | 15, 32 | 16, 35 | 0.2% | 18.6, 0.5, 7.4 |
| Afterwards | 10 or more | 13, 24 | 16, 30 | 0.1% | 19.4, 0.4, 7.2 |
| **The worst 10 s** | | **33: sustained** | **46: not** | | |
| Stolen | | 0.2% | 1.4% | | |

So 58% of the peak was sustained, where 41% had been of a peak without writes or a kill, and 68% was not. The worst 10 s are those in which replicas load while uploads come for two runs. The kill costs a second at most.

| ms at 3,008/s | Gather | Look-up | Plan | Join | Hedge | Network | Replica | Merge | Later rounds | All |
|---|---|---|---|---|---|---|---|---|---|---|
| The mean request | 2.0 | 0.3 | 3.2 | 1.5 | 0.1 | 1.8 | 7.6 | 0.6 | 0.0 | 17.1 |
| The slowest 1% | 1.8 | 2.6 | 5.2 | 1.9 | 0.4 | 4.2 | 13.1 | 1.1 | 2.0 | 32.3 |

Requests for liked items were 5% of all and 14% of the slowest. The other kinds had about their share.

**The limit.** An answer takes 5.9 ms of CPU at the peak, so 32 cores could give 5,400 a second. Nothing reaches that, since four to seven cores are always idle while three to six scanning threads wait for one, in overload too.
That is what stands in the way now. We suppose that the kernel does not look for an idle core when it wakes a thread on a busy machine, and that a halted virtual core is slow to wake. We did not tell these apart.

## A look-up needs no pass

A request for liked items made two whole rounds, since its look-up was a query that no item reaches. With 5% of such requests, the p99 of all is near the p80 of two rounds. On separate machines, look-ups were 20 to 45 ms of the slowest requests.
A look-up now travels alone, and a replica answers it from the thread that reads frames. Such replies stay out of the copies' accounts, and have a patience and a budget for hedges of their own.
The request then rejoins the next batch, where it used to send a frame of its own to every set.

## A batch waits for its slowest group

Groups that were planned over 1 ms apart left separately, each with a frame for every set. Between machines a frame costs a gateway about 200 µs. They now wait for up to the gap between batches.

## What each change gains alone

Variants took turns on one cluster at 70% of the peak, with the writes and one replica down, in three windows of a second each. `experiments/tail/` has the switches, for f16709d9, and the driver.
An earlier series, in which the switches by mistake did nothing, had p99 from 28 to 33 ms. So only the last column shows anything but noise.

| | p50 and p99, ms | What did change |
|---|---|---|
| As built | 17.6, 35 | 0.54 frames a request |
| Replicas scan for look-ups | 17.4, 34 | Look-ups are 8.5 ms of the slowest 1%, in place of about 3 |
| Groups wait 1 ms | 16.4, 31 | 0.72 frames a request |
| No slice is [scanned again](stolen-slices.md) | 16.7, 32 | |
| Groups of one request; not taken | 17.0, 32 | Planning takes 2.2 ms in place of 3.3, and the gateway 8% more CPU |
| 1.5 ms between batches; not taken | 15.8, 34 | 0.90 frames a request |

The longer wait may cost a millisecond on one machine. We kept it for the quarter of the frames that it saves.
At 60% of the peak with 5% stolen, four windows had a p99 of 30 ms and nothing late. Offered 2.2 times the peak, the cluster answered 4,900 a second, and 4,200 of them in time.

## A rollback stays in the background

A rollback took all cores unless the cluster's p99 was within 40 ms and under 1% failed, which the leader judged anew all the time. A busy replica of one core fails the first test, and the load itself then fails the second.
Lateness no longer counts, and a rollback that has begun in the background stays there. This follows from reading, and has only a unit test.

## Wrong guesses, and what was not measured

- We expected the kill to make the tail, as it had for [plain requests](main-job-tail.md).
- **Seats** would have a scanning thread sleep while a loader computes (`seats.patch`). They were built, and their only trial was the void one. The table makes them, and fewer loading threads, the next things to try.
- **Two hours' writes** at 2M took longer to make than we had allowed, twice. At 500,000 items with 4.5% added, on crowded cores, 2 of 1,358 answers took a second round, and no function of the added parts had more than about 1% of the samples. That gives no rate.
- A transformer in overload, the rows of [faults near the peak](../docs/performance-faults.md) on feed traffic, and one replica with 40M items were not run.
- etcd takes 0.6 cores under the writes, and up to 1.2 during a rollout. We left that: on separate machines its members took a quarter of a core without writes, and the writes added little.

# How much of a replica do costly frames get?

## Which faults really miss

Two more runs of `bench/peak_faults.py` were made on 32 Zen 3 cores, to tell the system's misses from the machine's.

The first, at d9bc4c2 and 20,500/s, missed eight of eleven rows with at most 1.2% stolen. One was the row without a fault, at 47%. Twice requests with a deadline of 1 s took 10 s at the client, so the whole machine seems to have stood still.
Its speed also drifted: p50 was 25 ms at 15,300/s, and 21 ms at 20,500/s two minutes later. Five replicas of six at 80% have 4% to spare, so that decides their rows.
A paused and a sick replica had 86 and 95%, a killed and a paused gateway 98.4 and 0%, a paused zone 97% and a killed tower 90%. We suspected the window of overload control, and changed nothing.

So each row now tells how long the machine stood still, and the median before the fault. In the second run it never stood for over 5 ms, and [every row that was played](earlier-fault-figures.md) held but one.
Beside 5% of the largest requests, 98.91% of the others were on time. That row had 97.3% in the first run, and 98.4% in the one quiet run before.

## The cause

Costly frames got half of the time until ordinary ones queued for 3 ms ([B84](bugs/B084-large-count-starves.md)). But queueing counts only the part of a pass that is due to its queries.
A pass of 20 ms with eight queries has queued for 2.8. So where reading the shards already takes long, half of the time doubled that, and nothing pushed back.

## Options

Two replicas and a gateway had a core each, of a busy Zen 5. With 1M or 1.5M items, ordinary requests alone took 7 to 13 ms, and next to nothing was late beside the same mix.
So this is 2M items with the AVX2 kernels, at 1,800 requests/s and 95 large ones. The rules took turns at random, for 18 times 1 s each. `experiments/choice/costly-share.patch` has them, against b4579ee.

| Costly frames get | The others: p50, p90, p99 in ms | The median second's p99 | Within 40 ms | Large ones answered |
|---|---|---|---|---|
| Half, or a ninth from 3 ms of queueing, as it was | 19.3, 24.3, 35.3 | 29.3 | 99.63% | 65% |
| Less and less from 1 ms of queueing | 17.3, 22.7, 34.1 | 28.3 | 99.45% | 51% |
| **Less and less from a pass of 9 ms** | 17.8, 22.2, 28.9 | 26.5 | 99.96% | 46% |
| The lesser of those two | 17.3, 22.4, 30.6 | 26.6 | 99.82% | 49% |
| 3 ms of each pass | 17.0, 22.5, 33.5 | 27.4 | 99.58% | 38% |
| Always a ninth | 15.4, 23.0, 37.6 | 30.9 | 99.35% | 17% |

The last row shows how much of the tail is noise: it should be the shortest. So the four gradual rules cannot be told apart, and each gains about 2 ms.
We took the one that changes nothing while passes are short. Its price is that slow replicas refuse more of the large requests.

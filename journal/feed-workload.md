# A benchmark of what a feed sends

## The problem

Every headline figure up to 0.7.0 is of plain requests: a short history, 200 items, no filter. A trial with filters, caps and seen lists got a tenth of that rate, and less with writes.
Speed work on such requests needs a benchmark that it cannot flatter. The narrow kinds of `bench/filters.py` each tested one feature, on 500 users, with no writes.
[The manual](../docs/feed-workload.md) defines the workload that came of this.

## Requests must not repeat

`genpin load` draws from a file, and varied only the weights. A feed's request has four more parts that a server could recognise: the seen list, the Bloom filter, the filter and the liked items.

| Option | Why not |
|---|---|
| Send each line once | A line is 36 kB. A minute at 5,000 a second is 11 GB, and each line needs a brute-force search. |
| Add a random id to each list | A server drops ids and values that it does not know, and would then see the same list again. |
| Join one user's history with another's seen list | The list would no longer hold the user's best items, which is what makes it costly. |
| **Borrow one real value from another line** (`--vary`) | Chosen |

The lender has the same `count`. A bound borrowed across kinds would move a window of ten hours by a share of ninety days. An upper bound is left alone, since real users do share an age limit, and a server may gain from that.
Liked items are drawn from the user's history at each send, so that a table of a few thousand items' neighbours is worth no more than it would be in real traffic.

What remains is that two sends of one user are nearly alike. A cache that matches roughly would still gain, so the rule that nothing outlives its request has to be kept by reading the code.

## Seen lists

A seen list costs what it does because it holds the user's best items, so making one takes a search of the whole catalog. That is done by brute force, for 128 users at a time and 2,048 items at a time. Only the scores above a bar are kept, and the bar comes from a sample.

The generations of the reference workload have different towers, so their best items differ. We expected that a list drawn from the first generation alone would make the load far easier after the cutover.
It does so only a little: at 200,000 items such lists held 58.0% of the first's best 200, and 55.5% of the second's. An item's rank is the better of its two ranks all the same, which doubles the search. Both generations then measure 60.2% at 2M items.

The chance of having seen the Rth best is `1 - exp(-7.6 * sqrt(S / 750 / R))`, for a list of S. Lengths are even quantiles of a log-normal distribution and not random draws, because one user in a hundred is a hundred times as large as the median.
The ten busiest users are all of median size for the same reason.

## Filters

The first filters drew languages and a time window from fixed distributions. Their median passed 22% of one catalog, since a few large topics decide how common each language is. Now each user draws a share, takes languages in the order of its views until that many pass, and fits the upload time to it.

The catalog's `regions` could not serve as the country: it is a list of where a video is allowed, and together with a language it passes far less than a quarter. `withheld_in` is new.

## Writes

- **Uploads** are drawn from the catalog's own distribution. The mean of two neighbours, which an earlier script used, lies nearer to its topic's centre than a real item does.
- **Changes** swap the values of two neighbours that differ. A value drawn as the first one was would often change nothing, and one drawn at random would in two hours part the attributes from the topics.
- **No call waits for another.** A change or a takedown takes 7 s, so about twenty are under way at any time.
- **The delay of an upload** comes from the `position` of every answer, which `genpin load` now records. A probe that polls one gateway would add load, and would miss a replica that lags.

## The checker

It kept a whole copy of a column for each change, which at 2M items is 48 MB, twice a second. It also scanned the catalog once for each state of the takedown list.
Now an attribute is one column of all values that were ever set, with a pointer from each to the one before. Each response has its own takedowns, and all share the scans. Judging a filtered answer is mostly Python, so large samples go to forked processes.

`tests/test_feed_workload.py` plants fifteen errors in the answers of a model that has taken ten minutes' writes. It forgets each condition, the cap, the seen list, the Bloom filter, the changes, the takedowns, the uploads, or a tenth of the items.
A single lost upload is within the recall floor, and is not caught.

## What it takes to make

At 2M items, on four cores of a Zen 4 machine whose host stole over half of their time, the two exports took 92 s and the requests 239 s. That was 10 minutes of CPU with the measuring of the shares, and 3.3 GB.
On 32 quiet Zen 3 cores all of it took 50 s, with both indexes, and checking 10,000 answers took 25 to 28 s.
The requests' part grows with the catalog, and is spread over all cores. Each export is made on one. **It has not been made at 40M items yet.**

## 0.7.0

This benchmark was added to a checkout of 481b4d8b, and drove that release's servers with `bench/run --feed --seed 730511`: 2M items in 64 shards, three copies in four processes, one gateway, streams, on 32 quiet Zen 3 cores.
Two builds of those servers took turns, three times each. The full runs' rates were set to 1/1.4, 1/3 and 1/8 of each turn's highest rate in time, so this is no search.

Without writes or faults:

| Turn | Highest rate in time for 10 s | Peak, answers a second | CPU at the peak, µs an answer | Replicas | Gateway | Stolen at the peak |
|---|---|---|---|---|---|---|
| 1 | 1,140 | 3,093 | 9,764 | 7,772 | 1,942 | 0.0% |
| 2 | 1,910 | 3,313 | 9,137 | 7,225 | 1,867 | 0.0% |
| 3 | 2,000 | 2,902 | 10,442 | 8,414 | 1,969 | 0.2% |
| 4 | 2,000 | 2,903 | 10,492 | 8,390 | 2,043 | 0.1% |
| 5 | 1,750 | 2,659 | 11,402 | 9,211 | 2,126 | 0.5% |
| 6 | 1,830 | 2,787 | 10,875 | 8,767 | 2,049 | 0.3% |
| Median | **1,870** | 2,900 | **10,470** | 8,400 | 2,010 | |

With the writes, a rollout and a killed replica, for 60 s:

| Turn | Requests/s | Sustained | Late | p50, ms | p99, ms | Worst window | CPU µs an answer: replicas, gateway, etcd, controllers | Uploads' p99, s | `publish`, s | Stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| 5 | 218 | Yes | 0.09% | 6.4 | 15.0 | 18.7 | 36,927, 2,667, 3,386, 761 | 0.63 | 31 | 0.0% |
| 6 | 228 | Yes | 0.04% | 6.3 | 14.7 | 17.2 | 36,010, 2,617, 3,261, 731 | 0.59 | 30 | 0.0% |
| 3 | **666** | Yes | 0.14% | 9.3 | 25.1 | 28.5 | 29,134, 2,620, 1,202, 291 | 2.01 | 44 | 0.0% |
| 4 | **666** | Yes | 0.23% | 9.5 | 26.2 | 36.4 | 29,080, 2,660, 1,309, 318 | 0.75 | 39 | 0.1% |
| 1 | 814 | No | 0.63% | 11.5 | 34.6 | 41.2 | 25,822, 2,642, 1,087, 260 | 0.62 | 46 | 0.1% |
| 2 | 1,360 | No | 2.8% | 18.4 | 50.7 | 70.1 | 16,886, 2,485, 667, 172 | 0.66 | 47 | 0.6% |

No request was refused or partial, and no write failed. The checker passed all 60,120 sampled answers, and the worst recall was 0.9975.
The load generator took 100 to 330 µs a request, and was never more than 14 ms behind in these runs or at a peak. No write began more than 49 ms late.

- **We expected that 0.7.0 would sustain no rate. It sustains 666 a second,** where such a machine sustained 16,100 plain requests with 0.6.0.
- **Below the peak, CPU an answer says little.** At 666 a second the replicas keep 19 cores busy, against 24 at a peak of over four times that rate.
- **etcd takes 0.7 to 0.9 of a core** during the runs with writes, a rollout and a killed replica, and 0.14 without them. We did not find out which of them costs that.
- **One turn's highest rate in time can be far off,** as the first's is, since a single failed trial bounds the search. Compare medians.

## Tried only at a small size

`bench/scan`, `bench/filters.py`, `bench/peak_faults.py` and `bench/hosts` ran with the feed at 50,000 to 200,000 items, on four crowded cores, and their checks of the answers passed. `--aged` ran there with two minutes' writes.
In `bench/peak_faults.py`, etcd, the controllers, the load and the writers then shared one core, of which 59 to 74% was stolen. The calls piled up, and 1,746 writes failed. A row now misses its target if a write fails during it.

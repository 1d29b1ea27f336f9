# Why filters and seen lists cost more on a cluster

[filter-memory.md](filter-memory.md) left some filters over 1.5 times a plain request's CPU on a small cluster, and seen lists over 3. This entry has profiles of both and new figures. **Nothing here made them cheaper.**
All ran at 2M items on three cores of a Zen 5 machine whose load average was 20 to 200. One build timed against itself gave medians of 0.96 to 1.08, and single turns of 0.74 to 1.45.

## Where the time goes

We had suspected the gateway, which reads and sends on 26 KB for a seen list. It takes a fifth of the CPU for those, as it does for followed creators. The replicas take three quarters.

| Request | The largest parts of a cluster's profile |
|---|---|
| 200 followed creators | Looking the values up in each shard and making masks 19%, the sieve 11%, rotations 4% |
| 20,000 seen | Sweeps 16%, the strict sieve 12%, looks 11%, setting their bars 3% |

Admission bounds the queue's time, so dearer requests get smaller passes, and three cores get small ones anyway. But a pass must fetch a tile's codes, and for a sweep its rows, however few queries share them.

| Search alone, µs | Passes of 16 | 32 | 128 |
|---|---|---|---|
| Plain | 899 | 645 | 387 |
| Followed creators | 1,513 | 1,043 | 656 |
| Seen, evenly | 2,947 | 2,198 | 1,054 |

So a cluster's ratio divides a cost from the left of that table by one from further right. In passes of 32, sweeps for at most 16 queries were 40% of the replicas' time for lists that favour the top.
By arithmetic each takes about 5 µs for 64 KB of rows, of which its products need 2.

## Options

| Option | Outcome |
|---|---|
| A look's shape by the deepest eligible lane | Not built. A filter of 10% by topic still visits nearly every tile, and a random one of 10% reads 86% as many lines. So the lower threshold is most of the cost. |
| Bloom probes in vectors, queries that keep their places from sweep to sweep, and fetching a list's values ahead | Not timed, and not kept. In profiles, each addresses about 4% of its request's search. |
| One table of values for all of a replica's shards | Not built. It is the only step in sight that could take a fifth off followed creators. |
| Sweeps over rows of 4 bits | Not built. They would halve what a small pass waits for, and need more memory and a bound of their own. |

## Figures at 9cc6a261

Times a plain request, as medians with the worst turn in brackets. The search alone had five turns with seed 11, which earlier tuning had used, and all 32 checked answers of each kind were exact.
The cluster had three turns with the fresh seed 6120932. Its plain requests took 540 to 1,250 µs as the other load varied, and the run was cut short.

| Request | Search alone | Cluster |
|---|---|---|
| Region, age rating, upload time and 30 blocked creators | 1.47 (2.05) | 1.88 (1.97) |
| 200 followed creators | 1.49 (1.76) | 1.57 (1.68) |
| 10% by topic | 1.69 (1.76) | 1.57 (1.66) |
| Three for each creator | 1.55 (1.79) | Not timed |
| Three for each of 30 languages | 6.86 (7.78) | Not timed |
| 20,000 seen, evenly from the user's best 40,000 | 2.72 (3.07) | 4.35 (6.27) |
| The same, favouring the top | 3.62 (3.90) | Not timed |

Faiss ran on the same data, set up as in [filters.md](filters.md), and tuned on the 100 queries that were judged.

| Filter | Faiss, µs for a mean of 0.95 | Its worst recall | µs for a worst of 0.95 | genpin's search |
|---|---|---|---|---|
| Four conditions | 2,094 | 0.680 | 7,638 | 560 |
| Followed creators | 2,795 | 0.780 | 8,854 | 630 |
| 10% by topic | 2,030 | 0.745 | 4,577 | 720 |

`bench/filters.py --check 100000 --items 200000 --rate 1000 --seed 6120931` passed all 131,770 answers with a recall of 1, through a rollout and lost shards. Of those, 29,903 were partial.
Another 27,954 requests were refused as overload, and 878 timed out.

In a profile of plain requests on that 2M cluster, the functions that set up masks, attributes and Bloom filters had 0.3% of the serving threads' samples. The whole kernel that gained steps for filters had 1.5% more.
That leaves out inlined code, and no build without filters was timed.

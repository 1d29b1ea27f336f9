# Several vectors in one request

## The problem

Feeds use towers with several interests, "more like this", and towers that run elsewhere. Each took one request for each vector, and a review that did so saw one such
group in 1,766 mix generations across a rollout. The same review found that merging by score alone left one interest under 10 of 200 places for 16% of users.

## One search, or one for each vector

The first design ran an ordinary search for each vector and merged the answers (`RequestQueries`, never reachable by a client). It was said to keep the recall bound, since
a winner is also a winner for its best vector. That is wrong in two ways.

- Each of four answers may lack ten items, and all forty may belong in the merged one.
- A loose look loses an item at the threshold 3% of the time. If a second, similar vector finds it, the item is returned with that vector's lower score. Scores are promised
  outright, and liked items of one user are often alike.

It also left a cap to be applied twice, and refused a request whose searches had met different shards.

So a request is one search with one threshold and one certificate. A replica scores each hit with all vectors, and keeps it only if the vector that scores it highest found it.
Each vector then brings its own part of the catalog, as a shard does, and the cap, the tiers and the tally needed no change. Each vector is still a query in the frame, so no
kernel changed either.

`experiments/several_vectors` on one busy Zen 5 core: 2M reference items, four users' vectors to a request, 128 vectors to a pass, CPU µs a request. The ranges are of three runs.

| | Gateway | Replicas | Hits |
|---|---|---|---|
| A search for each | 120 to 130 | 1,015 to 1,120 | 799, after each one's limit |
| One search | 107 to 117 | 548 to 601 | 268 |

The gain is the higher threshold. The gateway gains little, since it still searches its sample for each vector's own 200. Passing the joint threshold on from one vector to the
next could save at most half of that search, about 4% of a request, and was not built.

Sending the filter once, and letting the replica copy it, keeps a 128 KiB Bloom filter from travelling sixteen times.

## `min_per_vector`

Each vector's threshold is the lower of the joint one and its own, and it keeps all its hits. One that another vector scores higher carries that score in the place of the
cap's value, which is free since the two exclude each other.

| `min_per_vector` | Replicas' µs | Second rounds in 1,024 |
|---|---|---|
| 0 | 548 | 2 |
| 5 | 652 | 2 |
| 20 | 891 | 2 |
| 50 | 958 | 2 |
| 50, tallying the best 200 by score besides the reserved ones | 4,091 | 537 |

Only hits that can take a place need to be in the tally.

A vector of zeros, or a copy of an earlier one, is common: attention over one view gives four equal interests. Copies are dropped. Zeros reserve nothing, since any items are their
best, and are scanned only if another vector's threshold is not positive. On a tower whose unused interests are zeros, that leaves 3.53 queries of 4.

**Wrong guesses.** After that change 1% to 5% of requests came short of hits. A wider margin for each vector's own threshold (4.0 deviations for 2.7) took 56 such rounds to 41, and
six spare items to 40. Neither was the cause. Printing the sample's finds showed scores that no item had: moving the zeros to the end had paired the other vectors with each other's
rounded copies. With that mended there were none, and both margins were taken out again. Answers were right throughout, since a threshold only decides the cost.

## Liked items

An item's shard follows from its vector, and gateways hold a sixteenth of the catalog.

| Option | Verdict |
|---|---|
| All ids' shards at the gateway | About 10 bytes an item on every gateway, and it still takes a round for the vector |
| A frame of its own kind, answered at once | Its own routing, hedging and checks, and a frame to every set for each group that has a liked item. Not built. |
| A query that no item reaches, with the ids in a section | Chosen. It joins the batch's other rounds in their frames, and faults are handled as for any scan. It waits for a pass. |

Each shard has a hash table of its ids, of 6 bytes an item. Spare bits hold part of the hash, so 63 of the 64 shards answer from one cache line. The ticket then starts again
with what was found, and asks again if the generation has changed meanwhile.

## Item vectors

Looking them up after the search would take 200 × 64 probes, a further round, and a rule for a shard that is lost between the two. They travel with the hits instead, as int16 with
a step for each vector. Eight bits would err by about 0.007 of the length, which is over the promise. bfloat16 is as large as int16, and about thirty times less exact.
Packing takes 7% of such a request's CPU. Most of the rest is copying 100 kB.

## `explain`

Reading the index from the store could explain a past generation, but needs all 21 GB at 40M items, and knows nothing of missing shards. So it is a field of the request, which
every client then has, and the verdict comes from the same pin as the answer. Counting all better items at the replicas would let one request score the whole catalog.
The gateway estimates the rank from its sample instead, and the command pages down to it where exclusions reach that far.

## What it costs on a cluster

[performance.md](../docs/performance.md#several-vectors) has the figures, from a seed that nothing was tuned on. In a profile of plain requests, the new functions together take under 0.1% of the CPU.
No build without them was timed beside it.

At 40 requests a second on those two cores, the median was 6 to 7 ms for a plain request through each interface, 7 to 9 ms for four vectors, and 8 to 9 ms for a liked item. Item vectors took 7 to 8 ms,
and 10 ms as JSON.

Left to do: every vector is rotated for every group, however high its threshold, which is 12% of a request with four. A vector that can reach no tile could skip that, as could a look-up's query.

A second run (seed 378249546, three crowded cores) agreed. As multiples of one vector, with the range of five turns: four interests 2.44 (2.39 to 2.62), with `min_per_vector` 3.35 (3.07 to 3.41),
four callers' vectors 2.77 (2.35 to 2.84), and four liked items 3.14 (2.54 to 3.70).

## What was checked

`examples/two_tower --interests 4` was trained twice on MovieTweetings in PyTorch, sealed, and published with no flag. 14,883 requests ran through the second rollout and a killed replica,
half of them with `min_per_vector`. All were complete, all were checked against brute force, and the worst recall was 1.0. The cluster's hit rate was the offline one, 0.5820,
for every one of 11,927 users. That catalog has only 12,611 items.

On 2M reference items, dealt at random, 5,854 answers mixed a tower with four interests, up to 16 liked items or own vectors (near copies, short ones and zeros among them), filters, caps,
Bloom filters, pages, counts from 48 to 1,000, and for 1,352 of them lost shards. None was wrong, and the worst recall was 0.995. 3% took a further round, nearly all for the tally.
Seven more requests missed their deadline, on two cores that held the whole cluster.

`vector_index` at first counted only the `query_vectors` of the serving run. It now gives the place in the request, so that a caller need not know which run answered.

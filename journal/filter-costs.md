# Cheaper seen lists, long lists and caps

[filters.md](filters.md) left four kinds of request over their goals at 2M dealt items. Here is what profiles showed of each, and what helped.
Costs are CPU µs a request from `scan_lab`, in passes of 128 on a crowded Zen 5, where a plain request took 260 to 500. Single steps were timed in turns, or read from profiles.

## Seen lists

A user who has seen half of their best items needs a head of 400, which no tally of 64 groups bears. So the round is strict. We had blamed its looks, but most of a look's time was setting it up for one query.
That is why over half of all tiles were swept.

| Step | Before | After |
|---|---|---|
| The crowd takes one call, with a line of classes for each query, and the sieve prepares only for pairs that passed. Replicas, for an even list: | 1,820 | 1,200 |
| Bars for about half of the looks, since each query works them out anew for a group's 61 tiles | 1,070 | 1,000 |
| Eigen's cast from float to double, which stalled on the stack, gave way to a plain one | 33 | 11 |
| The gateway fetches the whole Bloom filter before it merges | 51 | 30 |
| Replicas drop seen items before they score them. Items scored, for a list that favours the top: | 5,480 | 1,410 |

That last step also counts as passed over a few items that would have missed the threshold, which only makes the certificate more cautious.
A block of the filter may span two cache lines, and fetching only the first left most of the wait.

Prices changed little. Sweeping every tile cost 1,250, the chosen mix 1,000, and sweeps priced at twice and four times 1,080 and 1,230. Halving the price of a pair gave 1,020.
Nothing was gained where one request in sixteen has such a list: that mix costs 1.39 times plain before and 1.38 after, so about seven times for each such request.

## Followed creators

Each of 64 shards looks up 200 values. The directory took four trips to memory for each. Now a hash table has four values to a cache line, each with its first two places, which took the step from 277 to about 175.
We had expected 115. The distance of the prefetches, and fetching the next line too, changed nothing. It takes 32 bytes for each distinct value in place of 4.

Fetching masks into the nearest cache took their program from 39 to 22 for these lists. Addressing its tiles from one pointer took it from about 69 to 54 for four conditions. Neither shows in the totals beyond the noise.

## Caps

Much of the cost came from the requests that also exclude their history.

- With 40 for each language, 10% of requests went round again, at any extra depth. They had more than three excluded hits of one value. A value's spares are now 3 and a quarter of the cap, which leaves 0.2%. With half of the cap the tally fails for 1.8%.
- With three for each language, 15% were strict and had no tiers, since all that the cap skips counted towards a loose round's length of 2,300. The proof's ranking never held those hits. Without them 1.3% are strict.
- Without exclusions a tier needs no spare find, which scores up to 4% fewer items.

We first blamed the forecast, and gave it only the finds that the cap keeps. That changed no second round. Taking tiers four times as readily halved the items scored by language, and gained no time, since each tier scans again.

## Costs

Times a plain request of the same build, as medians of five turns with the worst in brackets. The later build also has faster loose kernels. All 64 checked answers of each kind were exact.

| Request | Goal | Before | After |
|---|---|---|---|
| 20,000 seen, evenly from the best 40,000 | 3 | 4.72 (4.95) | **3.09** (3.47) |
| The same, favouring the top | 3 | 6.89 (7.79) | **4.12** (4.58) |
| Followed creators, in 15 turns | 1.5 | 2.12 (2.28) | **1.86** (2.55) |
| Four conditions | 1.5 | 1.71 (1.82) | **1.54** (1.78) |
| 10% by topic | 1.5 | 1.68 (1.74) | **1.74** (1.87) |
| Three for each creator | 2 | 1.60 (1.64) | 1.64 (1.75) |
| 40 for each language | | 3.26 (3.40) | 2.36 (2.84) |
| Three for each topic | | 6.00 (7.21) | 5.53 (6.20) |
| Three for each language | | 9.17 (10.49) | 7.58 (8.13) |

`bench/filters.py` now seeks each kind's own peak rate on a cluster. These are its only two runs, on three crowded cores, as multiples of the first plain figure. They are too noisy to settle a goal of 1.5, but both miss that for seen lists.
A cluster's passes may be smaller than 128 at such rates, which would cost sweeps the most. We did not measure that.

| Plain, first and last, µs | Four conditions | 10% by topic | Followed | Three for each creator | Seen, evenly |
|---|---|---|---|---|---|
| 662, 458 | 1.53 | 1.42 | 1.23 | 1.21 | 3.17 |
| 482, 559 | 1.44 | 1.73 | 2.08 | 1.67 | 5.38 |

Callgrind counted 212,059,249 instructions for 128 plain searches of 100,000 dealt items in 64 shards, with AVX2. With two attributes and the same seed it counted 0.03% more.
Of either, 0.3% sets up masks and Bloom filters that no query has. The gateway's handling of the request is not in those counts.

## Checks

`bench/filters.py --check` ran on 200,000 items dealt at random, through a rollout and the loss of 8 and then 24 of 64 shards. Brute force passed all 116,170 answers, of which 31,724 were partial. The worst recall was 0.99.
Another 1,558 requests were refused as overload, and one timed out. The check of 100,000 answers takes about seven minutes of one core even at this size, and was not run at 2M.

An earlier run passed 90,725 answers, and then refused everything for a minute. We took that for a fault of the gateway. But four hosts with three copies form one set, so the benchmark had killed every replica.

A test that allows lost items could hide a faulty mask among them. So `fit/selection_test.cc` sends each planned request again with loose bars 12 depths deeper, and then allows none.

## Next

[filter-memory.md](filter-memory.md) goes on from here.

1. Sweeps are still 40% of a seen list's cost. Groups with half of the looks could give each twice the chance within the same sum, which is worth about one depth.
2. A few strict queries among loose ones can neither share a sweep nor the turning of a tile. A strict sieve from each item's own codes would help them, and paging.
3. Look a long `any_of` up once for all of a replica's shards.
4. A query's tiers each rotate it again, and run its conditions again.

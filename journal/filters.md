# Filters, caps and Bloom filters inside the scan

[filter-interface.md](filter-interface.md) has the users' side, and docs/search-proof.md the proof.

## The problem

Filtering afterwards gives a recall of 0.04 to 0.10 when 1% of the items are eligible. Every user has a filter of their own, and the scan is cheap only because about 128 queries share each pass.
The goals at 2M items were 1.5 times a plain request's CPU for four conditions, twice with a cap, and three times with 20,000 seen videos.

## Values

| Option | Outcome |
|---|---|
| A dictionary for each generation | Smallest. But the item log brings new strings, and gateways and all copies would have to number them alike. |
| XXH64 of each string | Uploaders choose their tags, and could make one that passes for another. |
| **64 bits of SHA-256** | Built. Any node can turn any string into a value. Two of ten million distinct strings collide with a chance of 3e-6. |

Floats map to int64 in their order, so one type serves all. Files hold values by item, and what the scan reads is derived at load from the items' places. So both layouts and the sample share one index.
`items set` indexes the changed columns of a shard again and swaps a pointer. An overlay would be cheaper for single changes, but every scan would pay for it.

## Masks

| Option | Outcome |
|---|---|
| Test each item that passes a look | By estimate only: at 1% the threshold is that for 20,000 items, and the looks pass a large part of the catalog. |
| Coarse masks, and an exact test of hits | By estimate: two trips to memory for each hit and condition, about 300 µs. |
| Keep the masks of common conditions | Not built. Ranges of time and blocked lists differ for each request. |
| Exact masks for a slice, one condition after another | Built first (bd2cc43). About 220 µs for four conditions. Each query's 4 KB left the cache before the scan read them. |
| **A program for each query and slice, run on 8 tiles in registers** | The masks of a whole pass take 130 KB. |

A value with four items a tile has a bitmap, and a rarer one a list of places. Ranges compare bit-sliced ranks, one instruction for each digit and tile. Quantiles would be shorter, but not exact.
Takedowns are the program's starting mask, so readers with different lists take the same path, and both scanners lost their code for that.
`SampleMask`, `Restored` and `Restoration` stay: they choose which version of the list a mask may stand for, and a filter has no versions.

Looking values up cost more than we guessed, since 64 shards each do it and their tables are cold.

| Step | Before | After |
|---|---|---|
| A list of 2,000 blocked creators, tested on hits: a binary search, then a directory of leading bits with staged prefetching | 524 µs | 55 µs |
| 200 followed creators: a hash table, then that directory | 553 µs | 309 µs |
| The same, copying 16 places for each value in place of a loop | | about a tenth less, within the noise |

These are from profiles on a crowded machine, whose speed varied by half.

## Looks under a filter

A look costs the same however few items are eligible, so each visit goes by the mask's count. In runs it takes the usual look, a sweep, or none. On a dealt shard the count lowers the depth that chooses the look's shape.
The same filters cost 1.6 to 2.5 times plain in runs at first. Much of that is memory: 128 queries with 1% each read 72% of all rows, at 14 ns a pair. A dealt shard sieves those pairs, and reads a tenth as many rows.

A filter with too few items in the sample gets no threshold and an exact round. On dealt shards that swept each tile with an eligible item, which took 880 µs for 200 items. Testing just their rows takes 260.

## The cap

The gateway caps. A replica does so only over its limit, since a loose round is in vain once it has. It keeps as many spare hits of each value as there are exclusions, and the gateway asks again if it dropped more.

The sample has one item in sixteen, so it cannot show a creator's fourth best. The estimate takes a value with several finds as full, and scales the single finds by Good and Turing's count of their fellows.
With three for each creator, 2 of 1,024 first rounds had too few hits. We blamed the estimate for 23% of second rounds. They were failures of the tally, which counted every skipped hit of a query with exclusions.

A cap by topic or language must go far down the ranking, past thousands of items that it will skip. **Tiers** give values that fill early a floor of their own, and a replica scans each as one more query.

| A cap of three | Items scored | With tiers | Gateway, µs | With tiers |
|---|---|---|---|---|
| By topic | 13,700 | 3,300 | 1,380 | 440 |
| By language | 19,400 | 4,100 | 2,630 | 1,160 |

The attributes were drawn again between those two runs. The whole cost fell less: by topic from 9.5 to 7.1 times plain, and by language not at all, since each tier rotates and looks again.
Tiers matter most where the capped list is short, and every item would else be scored. We did not time that case. Rounds that keep their hits and filter the full values out would be simpler,
but an answer would then join hits from different shards, positions and attributes.

A review found three faults in the first version. A hit from a replica that had no room for a tier could prove it full. Such a replica stated other chances than its peers. And a strict round with exclusions did not know its depth.

## The Bloom filter

It stays at the gateway unless the hits that it drops would be larger, since every replica would get its 26 KB. Either way a user who has seen many of their best items takes strict bars.
Treating it as a filter would cost as little as one, but it knows of the seed. The tally cannot carry more than about 280 hits, so no loose round reaches deeper.

## The price

A request's size does not show that its cap will score the catalog. The plan does, so its estimate goes to the sender's debt as the tower's time does. The first such request still runs as an ordinary one.

## Costs

`bench/scan/filters.py` at 2M items in passes of 128, on three cores of a crowded Zen 5: the gateway's search and the replicas, as multiples of plain requests in alternate turns. These are medians of five, with the worst in brackets.
Plain took 315 to 420 µs dealt, and 420 to 500 µs in runs. The index in runs had an earlier draw of the attributes, which follow the topics less tightly. Of 256 answers of each kind, and 128 in runs, the worst had a recall of 0.995.

| Request | Dealt | In runs |
|---|---|---|
| One region | 1.40 (1.41) | 1.32 (1.36) |
| Region, age rating, upload time and blocked creators | 1.48 (1.76) | 1.72 (1.89) |
| Five tags ruled out, and a range | 1.47 (1.59) | 1.53 (1.60) |
| 2,000 blocked creators | 1.43 (1.60) | 1.32 (1.38) |
| About 200 followed creators | **2.07** (2.33) | **2.11** (2.27) |
| A random 50%, 10%, 1% | 1.30, 1.38, 1.34 (1.64) | 1.31, 1.46, 1.37 (1.61) |
| A random 0.1%, 0.001% | 1.39, 0.43 (1.45) | 0.93, 0.48 (0.98) |
| 10% and 1% by topic | 1.57, 1.54 (1.75) | 1.65, 1.36 (1.81) |
| Three for each creator | 1.50 (1.86) | 1.31 (1.46) |
| That, and the four conditions | 1.92 (2.05) | 1.91 (2.02) |
| Three for each topic | 5.26 (6.27) | |
| 20,000 seen, evenly from the best 40,000 | **4.50** (5.34) | 1.55 (1.61) |
| The same, favouring the top | **6.43** (6.93) | **3.29** (3.42) |

In a profile of plain requests on dealt shards, the masks and the attributes' pointer take 0.2%, and the whole kernel that gained steps for filters 0.9%. The machine was too noisy to time 2% between two builds.

A cluster on the same three cores gave no usable ratio. At 1,000 requests a second its cores were full for every kind, at about 2,800 µs a request, since spare time goes into shorter passes.
It refused none of the filtered or capped requests, and a third of those with seen lists that favour the top.

### Faiss

`bench/peers/run filtered`: Faiss 1.16.1, `IVF1024,PQ64x4fsr,RFlat` with `IDSelectorBitmap`, on the same cores and the earlier attributes. It is not charged for the bitmap, and is tuned on the 200 queries that are judged.
A call takes one selector, so it gets one query at a time. Its plain search then costs three to four times what it does in batches.

| Filter | µs for a mean of 0.95 | Its worst recall | µs for a worst of 0.95 | genpin, dealt |
|---|---|---|---|---|
| None | 735 | 0.705 | 5,964 | 360 |
| The four conditions | 2,468 | 0.570 | 9,979 | 570 |
| A random 10% | 3,472 | 0.740 | 13,287 | 460 |
| A random 1% | 5,544 | 0.890 | 8,428 | 490 |
| 10% by topic | 2,401 | 0.715 | 10,112 | 600 |
| 1% by topic | 4,440 | 0.500 | 9,335 | 490 |
| Followed creators | 2,739 | 0.830 | 5,987 | 810 |

The two ran at different times, and the probes went in powers of two, which overstates Faiss's costs by up to a factor of two.

## Next

1. Strict looks on dealt shards sweep five times as many tiles as those in runs for the same seen lists. That is the whole gap for Bloom filters and paging.
2. Look a long `any_of` up once for a replica's shards, not once for each slice.
3. The gateway masks a long blocked list in its sample, which takes 60 µs. Testing its finds would do.
4. Nothing here was timed at 40M items, or on a cluster at its peak rate. `bench/filters.py` does the latter.

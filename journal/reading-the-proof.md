# A second reading of the proof

A model that had written neither read [search-proof.md](../docs/search-proof.md) against the code at 4978dd93, and each change to the search up to 52785c98.
[B1200](bugs/B1200-later-rounds-overspend-the-bound.md) has the first reading, which came before several vectors.

## What it found

| Finding | Outcome |
|---|---|
| With `min_per_vector`, one item can lead 16 rankings, and the tally took those for 16 items in groups of their own. At 0143b59f, **10 of 1,920 planted answers were certified and lacked 11 to 15 of 200**. | Fixed in 01e9214a ([B1500](bugs/B1500-reserved-places-broke-the-bound.md)). On the same seeds no answer then lacked an item. |
| In a strict round of such a query, exclusions could choose which of 17 rankings is deep. That allows 17 times the budget, which is still too little to observe. | Fixed with it. The fix was read too. |
| A request that the gateway starts again gets a new budget. | The proof now gives its sum for one attempt. |
| A filtered threshold depends on whether the gateway has masked the takedowns in its sample, which earlier traffic decides. | Now among the assumptions. |
| An item of a page that kept the floor need not be among the best 210, since its stand-ins can be lost too. | The sentence is corrected. |

Every other step held: the strict look and sieve, the table, the tally and its cached envelope, caps with their spares and tiers, lost shards, added items and short counts.
A separate calculation gave the tally's three examples as 6.1e-7, 7.4e-7 and 6.9e-7, and the two sums as 9.81e-7 and 9.27e-7.

## Planted catalogs

`experiments/planted` builds a catalog of 16,700 items anew for each seed, and judges 549 answers of 24 kinds by brute force. They have counts from 1 to 2,000, pages that exclude the earlier ones
by a list or a Bloom filter, takedowns, filters, caps, lost shards and up to 16 vectors. The best items lie just above a crowd, which holds the threshold up.

    ./dev run cmake -B build -DGENPIN_EXPERIMENTS=ON && ./dev build planted_requests
    build/bin/planted_requests --seeds 60 --cosine 0.6 --only fans,    # failed before the fix

| Commit | Seeds | Answers | From loose rounds | Items lacking | The most in one answer | Under the floor |
|---|---|---|---|---|---|---|
| 6db55c7b | 1,020 | 559,980 | 238,320 | 532 | 2 | 0 |
| 278d7f38 | 1,630 | 894,870 | 391,224 | 1,404 | 3, and 4 of 2,000 | 0 |
| 52785c98 | 550 | 301,950 | 159,604 | 150 | 2, and 4 of 2,000 | 0 |

No strict round lost an item, and no answer had a wrong length or broke a filter, a cap or an exclusion. Of the 3,200 seeds, 850 were dealt by runs, 1,495 used AVX2, and 945 had added items.
The cosines were 0.45 to 0.8. Most had 128 dimensions; 200 had 70, and 20 had 200. Ten had 300,000 more items.
For 1,610 seeds the extra depth was taken out of every request (`--rash`), so that the certificate alone kept the floor.

Two more checks held the chance of one item to what is stated:

- **Loose.** `planted_test.cc` ran 150 seeds for each of its cosines at 278d7f38. One of its 192 queries lost 1.05 of what its hits stated. Over 1,000 seeds at 52785c98 that one lost 0.75, and the worst of its cosine 0.84.
  Neither run accepted a bad answer at a limit of 0.01 or under.
- **Strict, on a dealt shard.** A chance of 1.1e-12 would hide a wrong level. So at 6db55c7b `kChance` in `strict_rules.cc` was set to 0.02, and the same test asked for `kAnyLook`.
  Over 20 seeds no query lost over 0.42 of that, with the same figures on AVX-512 and AVX2.

## Plantings that showed nothing

The first hole was found by reading, and three plantings for it failed. A count of good answers therefore says little about a case that nobody has aimed at.

| Planting | Why nothing was lost |
|---|---|
| The shared item just above an ordinary crowd | The sample showed the crowd's risk. The gateway asked for 8 more depths, and the item's chance fell to 5e-4. |
| The same, with a safe first vector | The other vectors' finds still asked for 8. |
| A crowd so long that it takes no look | No extra depth was asked for, but the index had one list, and a tile is swept if all of its lists have such items. With a second list the floor broke. |

The judge at first forgave only ties with an answer's last item. Under a cap, ties within a value then looked like losses of a strict round.

## Not covered

- The bodies of the AVX2 and AVX-512 kernels, the strict sieve's kernel and the filters' masks were run, but not read until the third reading. NEON was neither.
- The loss table was not drawn again. No run had 128 groups, or over 200 dimensions.
- Counts under 200 and the filter of 3% lost no item at all, so the planting does not strain them. The mean for short counts rests on the reading.
- All ran in one process, through `SearchBatch` and `ScanJob`. No frame crossed a network, and only the gateway's half knew of the takedowns.

## A third reading: kernels, masks and shared changes

Another model read these at b0088471, and asked of each whether it can drop an item that the proof counts on, or keep one that is not eligible. **It found no such case.** It ran nothing new against them.

| Part | What it rests on |
|---|---|
| Masks (`filter/tiled`) | Lists, ranges and branches agree with `Admits`, for absent and unreadable values too, and for a column with changes in a second index. Summaries of blocks and peaks only ever include too much. A program has at most 12 clauses, and shared ones are compared whole. |
| Rough ranges | They do show items that fail. The mask and `ScanJob::DropOutOfRange` go by the same `MayBeRough`, of the same snapshot, and that test comes before a hit is kept or a threshold rises. A dealt scan counts a Bloom filter's items before it, which only lengthens the head. |
| Looks (`codes/code_kernels.cc`, and the dealt kernels but for a few lines of AVX2's) | A start of 0, or a class below the first level, passes every item. A query's mask and count are its own, so its shape does not depend on the crowd. The counters' logic was left to the tests against a scalar loop. |
| The strict sieve's kernel | `along` is rounded down, `across` up, and the query's rounding is added for the longest code vector. |
| Rows at 8 bits (`dealt/candidates.*`) | The slack has the row's error, and 0.51 of a step on each axis of the query. Float32 is allowed for by `ProductUnder`, by (d + 32) × 2^-23 of the longest row in the tile's error, and by the bias. 255 × 256 × 32,000 fits 31 bits. A scale is at least 1e-32, and a NaN passes. |
| `shared_changes.h` | `Absorb` does not compare positions, so a reader that lags could set a value back. But one thread advances all that share a set, to one head, and `ReadChanges` discards a partial reading that ends before `through()`. A load reads into a set of its own. |

# Checking the ladder

A model that had written none of it read [search-proof.md](../docs/search-proof.md) against the code at eab59d5d, and each change to the search up to f8906acd.
New since [the last reading](reading-the-proof.md) were the [ladder](ladder.md), the Poisson bound on the tally, sources, parts of the catalog, rough masks, stand-ins for uploads, and shards that keep only the exported rows.

## What the reading found

| Finding | Outcome |
|---|---|
| A source's strict length halved only when the source was certified. But the seed decides how many rounds an earlier source takes, and so which shards and copies a later one meets. Each further round of a page could add up to 6.8e-8 to a sum that has 2.6e-8 to spare. That is too little to observe. | Dropped replies were counted in 44f4932e, before this was reported, and rounds that a source sits out in cd7627c7. Both were read. |
| `pass_masks.h` said that no look depends on a mask. In a dealt shard, the number of items that a mask leaves chooses the look's shape. | No flaw, since a loose query's count knows nothing of exclusions or of the other queries. The comment now says that it must not. |

These held:

- Exclusions, Bloom filters and earlier sources only decide whether a loose round is taken, and which rung. Thresholds, extra depths, tiers, late conditions and `ranks_capped` follow from the request without them.
- In a loose round, a replica drops a hit only for the filter, for another vector that owns it, under a threshold that it reports, or for the cap of a query without exclusions.
- The single sieve now tests the row first, but still applies the sieve. If it did not, the size of a pass would decide what is lost.
- The spares of a value that earlier sources have partly filled, the Poisson step, the densities of the strict look and sieve, and the table's union (9.3e-9) were derived again. The sums are 9.0e-7 for a count of 300, and 9.8e-7 for 2,000.

Two assumptions have grown weaker, though the proof lists both. Hedging goes by a frame's cost, which exclusions affect, so they can touch which copy answers. And a threshold now depends on which shards last reported their added items.

## The tally

`experiments/ladder_check/bounds.py` computes the tally a third way, from the law's upper tail. Its law agrees with 400,000 draws of the model: 7.12e-3 against 7.05e-3 for 11 losses or more.
It took 300 sets near the limits, for 11 to 101 fatal losses and 48 to 256 groups:

| Over the true tally | Least | Median | Most |
|---|---|---|---|
| `LossBound` | 1.0001 | 1.01 | 2.1 |
| `RoughLossBound` | 1.006 | 1.19 | 10.3 |

## Paging through planted catalogs

`experiments/ladder_check` builds one catalog with many seeds, and asks for up to five pages, each of which excludes some or all of the real earlier answers.
It is built with `GENPIN_EXPERIMENTS`. Its 120 or so kinds of request mix counts of 200, 300, 400, 1,000 and 2,000 with lists or Bloom filters, caps of 1, 3 and 20, filters, an earlier source, takedowns and the loss of an eighth of the shards.
In `planted`, all items barely reach any threshold, lie in sets of copies, and up to two thirds belong to eight creators. `topics` has near duplicates, a fitted map, and lists in parts.

| Catalog | Rows | Groups | Commit | Seeds | Answers | Accepted on a rung | Lost items over stated chances |
|---|---|---|---|---|---|---|---|
| `planted` | float16 | 128 | 44f4932e | 279 | 59,043 | 11,687 | 0.13 |
| `planted` | float32 | 128 | 13e9a1c9 | 113 | 25,080 | 5,568 | 0.14 |
| `topics` | float16 | 64 | 44f4932e | 394 | 83,458 | 19,606 | 0.13 |
| `topics`, AVX2 | float32 | 128 | 558c4e34 | 117 | 24,771 | 9,244 | 0.09 |
| `topics`, 200,000 items in one shard, for rough masks | float32 | 64 | 13e9a1c9 | 41 | 9,039 | 2,642 | 0.09 |
| `topics` | float16 | 64 | 93cdef9b | 94 | 20,818 | 5,166 | 0.10 |

None of these 222,209 answers was unlawful or under the floor. 681 lacked an item, and the worst lacked 0.19 of the fatal number. That says little of a millionth, so the program also checks the proof's steps:

- **Rounds are fixed.** Over all seeds and exclusions, one request had at most 16 different loose rounds, and one under a count of 300. No item's stated chance differed between seeds.
- **A shared pass changes nothing.** 40,057 replies had the same hits and chances when about a hundred queries were scanned together.
- **Nothing escapes the tally.** The program takes f of the true list out of a real reply, and raises the other chances until the gateway barely accepts. From brute force it then works out that bad answer's head, which must pass the round's test.
  Of 265,759 such heads, 5 seemed to be over the limit, by at most 0.9%. But the program judges by the two bounds above, which overstate. For the two that it printed, and one more from a repeated run, the true tallies were 1.54e-8 to 1.55e-8 against a limit of 1.6e-8. The first three came before it printed any.

A last run at f8906acd, with 66 seeds and 14,660 answers, passed all of these.

### Does it notice a fault?

Stated chances are some times too cautious on those catalogs, so they hide a small fault: bars lowered by one and a shared rotation both went unnoticed there.
`--catalog copies --only-loosest` is sharper. All its items are copies at the cosines where the table is tightest, and its rounds have no extra depth.

| Planted fault | Seeds | Lost over stated | Rounds with as many losses as have a tally under 1e-4 |
|---|---|---|---|
| None | 1,415 | 0.465 ± 0.013 | 0 of 16,980, where 1.6 are allowed |
| Every look's bar is lower by one | 112 | **1.30 ± 0.13** | 0 of 1,344 |
| All groups share a rotation | 301 | 0.40 ± 0.07 | **84** of 3,612, where 0.3 are allowed |

With one in twenty excluded hits withheld from the gateway, 460 heads on `topics` failed their test in 90 s, by up to 1.7 times the limit.

## A running cluster

`bench/filters.py --check 12000 --rate 60 --seed 11 --replicas 1` ran at fc1e5a20, on 2M items dealt at random in parts by language, with 64 shards on three busy cores.
It mixed feed requests with other filtered ones, through 2,861 uploads, 424 changes, 212 takedown calls, a rollout and lost shards.
All 19,357 responses, 2,128 of them partial, passed brute force, and the worst recall was 0.99. Another 42 requests were refused as unavailable.

## Not checked

The program has no added items, changed attributes, several vectors or dealing in runs, and only 128 dimensions. The cluster had the first two, but ran before the changes to rows, rough masks and stand-ins.
Stand-ins for uploads were only read. `bars.cc` and the vector kernels were not read again, and nothing ran at 40M items, on NEON, or beside replicas of 0.7.0.

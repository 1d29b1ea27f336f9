# Certifying each answer

[tally-scan.md](tally-scan.md) has the idea and its prototype. These are the decisions of the gateway's half, which [search-proof.md](../docs/search-proof.md) proves.

## A count under 200 has its recall on average

Until 0.5.0 every count had the floor. An answer of 19 may then lose nothing, and one imagined item at 0.034 fails the tally.

| Option | Price |
|---|---|
| Strict bars for small counts | On a dealt index those cost several times a loose round, so a request for 10 would cost more than one for 200. It would also no longer be the head of that answer. |
| **The same round as for 200, and 0.95 on the mean** | A promise is weakened. A client that needs the floor asks for 200. |

The first proof of the mean was that no chance is over 0.034. Paging breaks that: a lost item is never shown, so never excluded, and a page of one meets all that the pages before it lost.
So a short answer also needs the chances above its last item to add up to at most 0.015 for each item.

## The budget goes by depth, and not by the number of exclusions

0.5.0 allowed a first round under 200 exclusions, and a strict one up to 10,000. A Bloom filter excludes any number, and a cap skips any number.
What Markov's inequality needs is the number of items above the answer's last. The gateway can count those, with the help of the replicas.
So one rule now serves lists, Bloom filters and caps, and 10,000 exclusions that are far from the top cost nothing.

All strict rounds first shared one ranking and one sum. But a later round may meet other shards, or a copy that has cut its added items into other parts. Now each round has a share of its own, which halves.

A doubted round has a whole answer, so the next asks only for what reaches that answer's last score, and needs no search of the sample.

## A cap with exclusions

Exclusions promote items that the cap would skip, and they may know of the seed. These are the hits to tally for 120 reference requests with exclusions, at 2M items and three for each creator.

| Ranking | Hits tallied: median, and 97th percentile | Holds for |
|---|---|---|
| All items | 267, 436 | Any exclusions. 84% of these requests failed the tally, and capped traffic cost 2.9 times plain. |
| The capped list itself | 200 | No excluded hit above the last. The median request has three. |
| One spare for each value | 215, 230 | Over 75% of the requests |
| Two spares | 224, 251 | Over 90% |
| **Three spares** | Not counted | Capped traffic costs 1.49 times plain (worst 1.51), and 0.16% goes round again. |

The last figure also has a better forecast and a lower floor of the table in it. As many spares as exclusions would always hold, but would assume that their number knows nothing of the seed.

## How many hits the tally bears

| Groups | At 0.034 | 4e-3 | 5e-4 | 7e-5 | 8e-6 | 1e-6 |
|---|---|---|---|---|---|---|
| 32 | 9 | 24 | 48 | 72 | 102 | 142 |
| 48 | 12 | 34 | 69 | 106 | 147 | 203 |
| 64 | 14 | 42 | 87 | 142 | 196 | Over 220 |
| 128 | 20 | 69 | 152 | Over 220 | | |

So with 64 groups, a second page cannot be loose: its head is 400 items, six to a group, and one failed group nearly loses eleven. A ladder of loose thresholds for paging was planned, and dropped for that reason.

| Queries that fail the tally, at an extra depth of 0, 2 and 4 | 2M items | 40M items |
|---|---|---|
| 64 groups | 15%, 6.1%, 0.5% | 35%, 11%, 2.5% |
| 128 | 1.7%, 0, 0 | 4.5%, 0.2%, 0 |
| 256 | 0, 0, 0 | 0.3%, 0, 0 |

Those are 1,663 queries each, with the hits of 64 groups tallied as if there were more. Each depth adds 5.5% to the lines, pairs and rows. `experiments/loss_table/dump_tallies` gathers such data.

## The cost of a tally

On the hits of 2,000 real queries, the exact bound took 22 µs of a crowded core. Chances rounded up to powers of 16, of 4 and of 2 passed 54%, 92% and 95% of the queries, against 97%, in 7 to 9 µs each.
The test now joins chances that lie within a factor of 6, then of 1.5, and then none, which takes 10 µs in all. A cached profile that bounds most tallies was considered, but one that is tight at every chance bears under half as many hits.

## Checks

These were made by the author of the proof, so they are no independent check.

**Planted catalogs** (`search/fit/planted_test.cc`): three cosines, 1,000 seeds each, and 64 queries whose best items are copies, near copies or unrelated, and barely reach the threshold.
The real build, scan and certificate ran with no extra depth.

| The tally's limit | None | 0.1 | 0.01 and below |
|---|---|---|---|
| The most seeds of 1,000 in which one query's bad answer was accepted | 12 | 4 | 0 |

Each query lost 0.06 to 0.73 of what its hits stated. Through the whole gateway, none of the 192,000 answers was under the floor.
The first planting showed nothing: its fillers were so long that the lanes of the short items got far more forgiving bars.

**Brute force**, on 54 indexes with fresh seeds, all dealt at random by force: 1,100,000 answers, with a worst recall of 0.995. Of those, 40,000 were of the reference workload at 2M items.
The rest were 14 hard cases of 200,000 items, most with the same queries on four seeds.

| Second rounds | |
|---|---|
| The reference workload at 2M | 0.085% |
| The hard cases | Up to 0.53%, but 0.8% at 64 dimensions and 1.4% at 256 |
| 2M with 4, 8 or 16 of 64 shards known to be lost, 1,536 queries | 0.07%, 0.07%, 0.13% |
| With 4 or 16 lost without notice | 0.07%, 40% |

Each of the twelve bugs of `experiments/guarantee/plant_bugs.py --only rounds` fails a test. One did not at first, and got its own.

Reading the design of a cap's tiers found three faults before they landed. A replica with a full frame ignored tiers, and its hits could then fill a value's cap in place of better ones elsewhere.
That also changed an item's stated chance by its shard. And a strict round did not count what a tier left out.

## What is left

- With 128 groups the tally bears a head of 400. A second loose threshold, with its own share of the budget, would then serve a second page.
- With under 48 groups in reach every query is strict. The table's floor should now allow about 40.
- The allowed chances are still the prototype's, fitted to lower thresholds. Most hits need cosines of 0.25 to 0.45, where the sieve's chance outweighs the look's. Neither that nor `kShapeLag` has been fitted again.

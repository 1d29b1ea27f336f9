# A page from several sources

## The problem

A feed's page mixes the user's best videos, fresh ones and some like those that the user liked. Tried from the manual of 0.7.0, that took four requests.
The median page then had 16 duplicates in 200, and 79% of the pages broke the creator cap, because no request knew what the others had returned.

The invariant: **each source is the answer that a request of its own would get, if it excluded the earlier sources' items and began with their counts under the cap. All sources have one generation and one set of covered shards.**

## Options

| Design | For | Against |
|---|---|---|
| One round for each source, planned when the earlier ones are known | Exact thresholds, and nothing new in the search | A page of three takes three passes of the replicas, one after another. Not built. |
| One ranking over all sources, cut afterwards | One certificate | Sources have different filters and vectors, so there is no one ranking. Not built. |
| **All sources in one frame, settled in order** | One pass, and each source is an ordinary `QuerySearch` | A source is planned before it is known what the earlier ones take |

The proof already lets exclusions be any set, even one that knows the seed. So the earlier items are exclusions, and only the cap needed a new step: a value with k places taken bears k more excluded hits.
Each source has its own chance of one in a million, as each of the separate requests had. Dividing one such chance among the sources was not tried.

## Planning without knowing the earlier items

The sample's finds for the earlier sources stand in for their items. That shows how far two sources want the same videos, but not which creators will be full: the sample has one item in sixteen, and a creator is full with three.

Second rounds for pages of 200 fresh, 400 liked and 1,000 best videos, with the feed's filters, caps and seen lists, on 2M items. Each figure is of about 500 pages.

| A capped later source asks for | Narrow sources first | Broad source first |
|---|---|---|
| Its count | 49 | 67 |
| 1.3 times its count | 6 | 14 |

Most of the former had found 80 to 99% of their count. On the running cluster the margin cost no CPU that could be told from the noise. No other value was tried.

When a source does go round again, the later ones' replies are kept, and only that source is scanned again. If the further round covers other shards, all are scanned again, since an item does not tell its shard.

**A mistake.** At first a source's allowance for strict rounds halved only when its replies were judged. A second reading of the proof found two gaps: dropped replies had used their share too, and the seed decides how many rounds an earlier source takes, and so which
shards and copies a later one meets. The allowance now halves with every round of the request.

## A cap on few values

With a cap such as 40 of each language, the first sources fill most values. Planning first ignored that. A later source found its hits full, asked for four times more in each round, and the sources did so one after another.
One of 40,000 drawn requests, with six sources under such a cap, ran out of time in all six attempts on three crowded cores.

A further round now plans by the room that the settled sources have left. The values that they filled form a tier with an endless floor, so replicas mask them as a filter would.

Six sources on 100,000 items, as the mean of 30 users. The later build also had other gains, so the rounds say more than the CPU.

| Cap | Rounds before | After | CPU before, ms | After |
|---|---|---|---|---|
| 40 of each language | 5.4 | 4.0 | 58 | 39 |
| 150 of each rating | 3.2 | 3.6 | 42 | 32 |
| 25 of each topic | 3.7 | 2.5 | 58 | 34 |

A further round's replies in the unit test fell from 1.86 to 1.08 MB. These users did not reproduce the timeout, and the draws have changed since, so that very request was not sent again.
The first round still cannot know which values will fill, so such a page may take a round for each source.

## What a page costs

The aim was at most 0.8 of the separate requests, and **it is missed**. Those requests share no cap and do not exclude each other's answers, so they do less than the page.

`bench/sources.py --seed 11 --replicas 1 --hosts 2 --rates 30 120` ran a whole cluster with 2M items on three Zen 5 cores of a crowded machine. The figures are the CPU of gateway and replicas, as the median and the worst of three alternating turns.

| Pages a second | Narrow sources first | Broad source first |
|---|---|---|
| 30 | 0.80 (0.84) | 0.87 (0.89) |
| 120, near the peak | 0.85 (0.91) | 0.91 (0.99) |

That gain is not the search's. A page is parsed once, runs the tower once, and shares one pass, where separate requests arrive apart and fill passes less well.
`experiments/sources/page_lab.cc` puts both forms in the same passes of 16 pages, on 4 of 64 shards of 40M items, and times the first round alone. There **sources cost 1.20 to 1.28 of the separate queries**, in eight turns: the later sources must reach deeper.
So a busy fleet should expect a right page to cost a quarter more than the wrong one did. The reference tower takes about 0.15 ms, and a page saves one run of it. A heavier tower saves more, which was not measured.

The guess that sharing a frame would by itself save a fifth was wrong. So was the next, that masks were to blame. A pass now works each distinct clause out once, but separate requests gain from that too.
With it the lab gave **1.16 to 1.30 with the narrow sources first, and 1.32 to 1.35 with the broad one first**. The running cluster was not timed again.

What stands in the way is that the page does all that the separate requests do, and more: each later source looks 1.3 times as deep, and past the earlier ones' items.
Four of its six vectors are liked items', which share no looks with the user's. The two sources that have the same vector could share a scan, but one of them visits only the newest 3% of the items.

## Choices in the interface

- Each source counts the vectors that it searches with towards the 16, since each is a scan.
- A request whose sources know none of their liked items still searches once, for nothing. Its answer must name the covered shards, and the case is rare.
- The audit draws one source, and searches for it exactly with the items that the answer gave the earlier ones. An exact search of the whole page would start from other earlier items after any miss.

## The test of all fields

Earlier features broke mostly where they met others. So `tools/all_fields.py` came first: it draws each field apart from the rest, and takes seen lists from earlier answers.
Its runs found a false alarm in the checker. While the capped attribute of a returned item is being changed, that item counted for no value, so the checker thought that its place was owed to another.
A first mend only excused a short answer, and later sources then seemed to lose recall. Now nothing is owed of a value that such items may have filled.
Another false alarm was a request that was never answered. It liked an upload that had been taken down before a rollback. Such an item is no gap, so the earlier run never got it, and NOT_FOUND was right.

With boosts and returned attributes, 24 stories on fresh seeds had 78,376 answers, and none was wrong. The worst recall was 0.995. They ran on several successive builds, and 13,052 of the answers were of 100,000 items and the rest of 20,000.
Three stories failed for one unanswered request each. One was that false alarm. The other two ran out of time on crowded cores, and are in [boosts](boosts.md#how-it-got-there).

## The gateway's CPU outside the search

A running gateway was profiled on feed traffic at 300 requests a second. Parsing long lists, building the id set, checking the filter and encoding the reply took about 5% together, so none was changed.
The tower's process took a tenth, and the kernel a quarter, mostly to wake threads. Most of the rest is planning and merging.

One cost was out of place. The seen list's table is built before the round, and has left the cache when the hits come back, so each look-up waited for two or three lines in turn.
Fetching it whole before the merge took `QuerySearch::Choose` from 5.7% of the gateway to 3.8%, in one profile each.

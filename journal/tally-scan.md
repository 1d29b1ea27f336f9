# A scan whose loose looks are certified afterwards

This is the design as its prototype, `experiments/tally_scan/`, left it. [certifying-answers.md](certifying-answers.md) and [loss-table.md](loss-table.md) say where the product differs, and why:
in small counts, paging, the table and the budget.

## The problem

At 40M items a query costs the replicas 5.3 ms on Zen 5, and 192 replicas of eight cores bear about half of that at 200,000 requests a second.
Each look is made to lose an item only 3.6e-9 of the time, because eleven copies of one item lie in one tile and would be lost together.

## The idea

Spread like items over many independent rotations. Eleven losses then take many accidents, and each may be fairly likely.

1. A list is sorted by length and cut into lanes of 512 items. A shuffle deals 8 of each lane to each of 64 groups, and every group has a rotation of its own.
   A tile is one group's part of 64 lanes, from a few neighbouring lists. A query's look is the same in all groups, and its bar goes by the lane.
2. A look may lose 0.03 of the items that need a cosine of 0.5 or more, 4e-3 at 0.4, and 5e-4 at 0.3. The sieve may lose 0.004 more. It reads the tile as it lies, 64 pairs at a time, with byte shuffles.
3. The replica knows a hit's true cosine. It adds a byte that bounds the chance of losing such an item, which is mostly far below the bar's.
4. The gateway takes the chances of the hits above the answer's 190th, and those of 11 imagined items at the worst chance. If the bound B of that set is at most 8e-7, it answers.
   That admits 14 hits at 0.034, 72 at 1e-3, or all of them at 1e-5. Otherwise it asks again with strict bars.
5. The gateway's sample shows which queries are likely to be doubted, and those get stricter bars at once.

### Why it is sound

Fix the query, its threshold and caution, and which items lie in the G covered groups. Each item then has a fixed chance p at most of being lost.
For a set of items, imagine that each group draws one uniform number, each item picks a group independently, and an item is lost if its group's number is under its p.
If S are lost, B is the least of E max(0, S − a) / (11 − a) for a from 0 to 10. It grows with the set and with each p.

B bounds the chance that a fixed set loses 11. Groups are independent, and within one, failing together maximises the mean of any increasing convex function of the losses.
The places of a shuffle are negatively associated, so independent picks only raise that mean. Markov's inequality does the rest. The prototype's author credits those two steps to Joag-Dev and Proschan (1983) and Shao (2000).

Now rank all items by score, and let R be the longest head whose B is within the limit. R does not depend on the rotations. In a bad answer, the head that ends at the 11th lost item
has 11 lost items and otherwise tallied hits. If the answer was accepted, that head lies in R, and so R lost 11. For another count, ⌊count / 20⌋ + 1 takes the place of 11.

For 11 to 200 items at one chance, a bad answer is accepted at worst 5.2e-7 of the time if they are copies, and 2e-10 if unrelated. On planted catalogs with 3,000 seeds, copies broke the floor in up to 1.5% of seeds
without the tally, in 0.03% with a limit of 0.01, and never at 0.001. Items were lost at most 0.78 as often as stated.

## What the prototype measured

Replicas' µs a query on eight threads of a crowded Zen 5, in five alternated turns: medians, and the worst in brackets. They include preparing each query on 16 replicas at 40M, which is scaled from 16 shards, and on 4 at 2M.

| Queries in a pass | 40M, 0.5.0 | Tallied | Gain | 2M, 0.5.0 | Tallied | Gain |
|---|---|---|---|---|---|---|
| 64 | 6,814 | 3,453 (3,515) | 1.95 (1.88) | 674 | 415 (423) | 1.67 (1.59) |
| 128 | 5,309 | 2,812 (2,859) | 1.93 (1.84) | 521 | 369 (380) | 1.43 (1.33) |
| 256 | 4,709 | 2,619 (2,652) | 1.78 (1.77) | 471 | 360 (364) | 1.30 (1.19) |
| 512 | 4,600 | 2,662 (2,703) | 1.75 (1.60) | 421 | 346 (367) | 1.21 (1.08) |

Planning stays at about 120 and 20 µs. The tally adds 5 µs, and choosing the caution 10.

| Step, in passes of 128 | Guaranteed | Gain at 40M | At 2M |
|---|---|---|---|
| The new kernels, with 4 groups at 6e-7 | No | 0.98 | 0.94 |
| 64 groups at 3e-5, without a tally | Nearly | 1.25 | 1.00 |
| A tally, with every chance 2.5e-3 | Yes | 1.73 | 1.35 |
| Graded chances, and caution | Yes | 1.93 | 1.43 |
| No caution, and a threshold that about 250 items reach | Yes, with many second rounds | 2.46 | 1.80 |
| The scan of 0.5.0 at that threshold | Likewise | 1.16 | 1.16 |
| The scan of 0.5.0 with looks at 0.03, not alternated | No | 1.55 | 1.3 |
| 4 groups at 0.28 | No | 2.47 | 2.60 |

The last row is a ceiling for these kernels, since 0.28 to the 11th power is a millionth. If it shared the planning of looks as 64 groups do, it would be about 3.0 at 40M.

| Against brute force, on another seed | 40M, 8,192 queries | 2M, 32,768 queries |
|---|---|---|
| Items lost, and the worst recall | 18, 0.995 | 66, 0.990 |
| Second rounds, with those of 0.5.0 in brackets | 0.23% (0.07) | 0.07% (0.03) |
| If 4 shards are lost without notice | 0.65% (0.13) | 0.31% (0.10) |
| If 16 are | 13.5% (0.7) | 8.7% (2.0) |
| If the best 40 are excluded | | 2.6% (0.6) |

Counts of 500, 1,000 and 2,000 had no second round in 2,048 queries at 2M, and 2,000 gained 1.08. The 11 hard cases gained 0.88 to 1.13, 1.01 without structure, except that heavy norms fell to 0.62.
None of their answers lost two items. Small topics had 4.0% second rounds, duplicates 1.4%, and the others under 0.5%.

| For a query at 40M | 0.5.0 | Tallied | Each, at best | Floor, µs |
|---|---|---|---|---|
| Lines looked at | 3,380,000 | 1,870,000 | 0.45 ns | 840 |
| Pairs sieved | 288,000 | 104,000 | 150 ns for up to 64 | 290 |
| Rows at 8 bits | 47,000, and 640 sweeps | 9,000 | 11 ns | 100 |
| Rows in float32 | 840 | 730 | 45 ns | 30 |

That floor is 1,260 µs, if the 800 µs of streaming codes hide behind it. The prototype reaches 45% of it, and 41% at 2M.

### What did not work

- Allowing only a few hits from loose looks: 0.3% of queries have 60 of their 200 where the needed cosine is over 0.5.
- By counts, 16 groups cost a fifth more at 2M, 256 groups or finer lists gain nothing, and codes of one bit cost 1.5 times as much.
- Chances of up to 0.16 saved 1% of the lines, and sent 29% of queries round again.
- Tiles of 1,024 that share their picks were level at 40M and worse at 2M.

## From the prototype to the product

The prototype has 128 dimensions, 64 shards, AVX-512 with VBMI2 and GFNI, and a float32 rotation. It counts second rounds and does not run them. None of what follows has been measured or independently checked.

| Matter | Design |
|---|---|
| Any number of shards | A shard holds ⌈64 / shards⌉ groups, so there are never fewer than 64. A lane has 8 items for each group. With hundreds of shards lanes outgrow lists, and the build keeps today's dealing. |
| Bars for any dimension | The prototype's table took 2e8 draws, or 40 core-minutes. But only large chances need to be tight: 0.03 is known within 11% from 2e5 draws at the same confidence, which is 2.4 core-seconds. Take the lesser of that and the bound of `bars.cc`, which holds in any dimension and serves for the small chances. `index build` draws with a seed of its own, and stores the table as a required section. The bound of `bars.cc` is for a given rotated query, and the tally needs its mean over rotations. So either average it over the same draws, or let each query set its bar for a stated chance, as now. |
| The strict round | It needs `Bars::For` for each group's rotation, and the sieve's fits. That is up to 64 times today's preparation, but only for a few queries in a thousand. Until it exists, a sweep of every tile is a sound second round. |
| A doubted answer | `SearchBatch::Collect` leaves the query open, as it does for too few hits. The request path already refuses an open query at its deadline. |
| Lost shards | B takes the covered groups. `Plan` is told how many shards are out of reach, so the caution must be chosen for that G. Only rounds in flight at the loss are then doubted, and most of those are hedged to another copy. A first round's covered set must not depend on the seed, as now. |
| Exclusions | Excluded hits above the cut are tallied too, and the ranking includes them. So exclusions may depend on the seed at no cost to the budget, provided that the threshold and the caution do not depend on them. |
| Paging | A threshold that allows for exclusions does depend on the seed, and takes strict bars. With 64 preparations that is dearer than today. The cure is a ladder of thresholds for 200 × 2^k items, fixed by the query alone, with a share of the budget for each rung. |
| Takedowns and filters | They know nothing of the seed, and so only define a smaller catalog. Hits that the gateway drops for them are left out of the tally. |
| Every count | Under 200, the answer is a head of the one for 200, and today's proof gives it the floor as well. A count under 20 tolerates no loss, and one imagined item at 0.034 fails the tally. **So small counts cannot take loose looks.** They need a caution at which ⌊count / 20⌋ + 1 imagined items pass, which is the strict one for the smallest. The fit must therefore weigh the sample's counts. |
| A replica's limit | A reply that its limit has cut raises the threshold, and only hits above that are used. Looks and chances must go by the first threshold. |
| Old gateways | A release that does not know a required section refuses the sample. A frame that does not ask for loose looks gets strict ones. |
| Float64 | `Rotation::Rotate` for each group, which should add about 20 µs a query. The table must be drawn in float64 too. |
| AVX2 | The look ports as today's did, with two shuffles for a table. The sieve's 64-byte shuffles do not. Use today's transposing sieve there, with a looser margin. |
| The choice of dealing | `index build` has no queries, so it would count the work of both layouts on the sample, with sample items as queries. It deals at random only for a gain of 1.2 or more. `--mean-recall` is known only at publish, where the fit can have replicas regroup their rows, as for format 2. |

### The budget of one in a million

| Part | Chance |
|---|---|
| A first round that the tally accepts | 8e-7 |
| Strict rounds: 10,019 × 13 looks × 1.1e-12 × 1.05 | 1.5e-7 |
| The table's confidence limits | 1e-8 |
| Unspent | 4e-8 |

- **Bloom exclusions** may hide any number of items, and **a cap** may skip any number. Both make the answer reach deeper into the ranking. The replicas should count the hits that they drop for these reasons.
  The head that ends at the 11th lost item then has a known greatest length, and a strict round is accepted only if that is within what its bars allow. Deeper rungs take stricter bars:
  100,000 items at 1.4e-14, and a million at 1.4e-15, cost 1.9e-8 each. Beyond those the scan is exact.
- **Added items** in an exact tail have a chance of 0. Frozen into tiles, they get strict bars, and Markov's sum for strict rounds already counts every item of the head once, wherever it lies.
  In a tallied first round, the chance that any of them is lost has to be added: 2,200 × 1.1e-12 is 2.5e-9, which the deeper rungs must leave room for.

## Next steps, in order

1. `search/plan/tally`: the bound B for any count and G, tested against enumeration. The prototype's `Tally` in `design.h` is the model.
2. `search/codes/loss_table`: the short simulation and its union with `bars.cc`. Put that table into the prototype, and see how much of 1.93 is left, before any kernel is ported.
3. `search/build`: lanes, cells and the shuffle, as required sections of format 4.
4. A second `LoadedShard` and `ScanWorker` (`search/scan/back_end.h`), first with strict bars alone, so that `guarantee_test.cc` and `search_test.cc` run on it. Time it: paging and small counts will pay this.
5. Loose looks, a frame section that asks for them, and one that carries the hits' chances. Then the tally in `Collect`, the caution, and the proof's page.
6. The kernels for AVX2, the build's choice, and planted catalogs over thousands of seeds.
7. A better threshold, by sampling long items more often ([thresholds.md](thresholds.md)). It needs no new proof, and also helps today's scan by up to 1.16.

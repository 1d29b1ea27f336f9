# Direction times length

> The search by direction and length is gone: [search.md](../docs/concepts/search.md) has what replaced it.
> The last commit with the code, and with any experiment named here without a commit, is 5724c97.

## The problem

At 40M items a request scanned 9 to 11% of the catalog, and on one seed calibration went to 30% and 3,160 µs.
We had been looking for better clusters. Then we asked where in their lists the missed items lay. Lists already
held their items longest first, only to gather hits into few blocks. At 8M items, of the hits deeper than 4.5
standard deviations, **three in four were among the longest 1% of their list, and nine in ten among the longest 6%**.

Lengths on the reference workload vary by only 7%, and on paper we had put the gain from using them at 18%. But a
direction's score cannot exceed 1, so its tail is lighter than a Gaussian's, and a long item needs much less of it.

## Options

A simulator (`experiments/lengths_lab` at commit 08a5364) counted lists and items for a layout, given each query's true
threshold. Cost is items plus 120 for each list. Each row is the cheapest setting at which at most 0.1% of queries
miss 5 or more.

| At 2M items, 20,000 queries | Lists | Items | Cost |
|---|---|---|---|
| Lists by direction, scanned whole | 297 | 84,000 | 120,000 |
| **The same, left where the items get too short** | 426 | 41,000 | 92,000 |
| And a spread for each dimension of each list | 399 | 38,000 | 86,000 |
| And items ordered by length times their own residual (power 0.3), at 0.04% | 949 | 87,000 | 201,000 |

At 40M the first two rows were 3,405,000 and 2,533,000, and 2,159,000 and 1,259,000 at 0.5%.

| Also tried | Outcome |
|---|---|
| The longest 2% in lists of their own | 48 queries still missed 5 or more at twice the cost. A small topic's best items were scattered. |
| The longest 0.2 to 0.6% always scanned | 1 to 6% cheaper, for a second kind of list |
| A second partition by topic (as SOAR), beside the first, at 8M | 7% cheaper before its own scan, for twice the memory |
| That, with the first weighted by the queries' covariance | Dearer, or never safe |
| A smaller spread for queries near the centroid, as the sphere suggests | Focused users missed more: 132,000 |
| 4,000 or 5,000 lists in place of 8,000 | No setting was safe |

## The choice

An item is a length times a direction. Directions are clustered and coded, and each item's length is kept exactly.
A query leaves a list at the first 32 items too short to reach the threshold within the depth. If only a few items are
nearly as long as the longest, the list has a handicap. We tried handicaps of a third and of five thirds the size: the
first cost the same, and the second missed much more. The handicap is in deviations and not in length, since a list
of near copies has no deviation to make up for a length taken too short.

A catalog of unit vectors gains nothing from this, and loses nothing.

`search_lab`, old (842eba3) against new, each as calibrated. The machine was busy, so trust the shares more than the times.

| Catalog | Scanned | µs, gateway + replicas | Worst of 200 missed |
|---|---|---|---|
| Reference, 2M | 4.4% → 3.5% | 16 + 51 → 10 + 46 | 6 → 6 |
| Reference, 40M | 30% → 3.9% | 429 + 2,732 → 95 + 529 | 3 of 16,000 → 7 of 40,000 |
| 1M unit vectors | 58% → 18% | 38 + 213 → 9 + 80 | 3 → 4 |
| 1M, a common mean and log-normal lengths | 1.8% → 4.7% | 44 + 29 → 15 + 44 | 9 → 4 |
| 1M, a steep spectrum | 44% → 46% | 30 + 163 → 9 + 204 | 8 → 8 |

The old 40M figure is that index's bad luck in calibration. Other seeds gave 9 to 11%. The last three rows are from
before the focus of [hidden-topics.md](hidden-topics.md) had its final form.

## What went wrong

- **The threshold was too high for 18% of queries** at first, so they took a second round. Directions' best scores
  fall short of a Gaussian's. With the spread times 0.85, it takes 315 hits to leave 0.3% short, against 465.
- **One zero vector broke the estimate for every query.** Its list has no deviation, so a share of 10^-21 became a
  vast density, and Newton's method stood still. A unit test's bound on the share scanned caught it. We first blamed the
  model, and nearly lowered the least depth to suit the test. That made the trend case's worst answer 0.96.
- **Near copies** needed 18 times the surplus, since rounding a centroid to 7 bits moves a whole list at once. Tight lists
  are now assumed to fall short by that much.
- With four dominant dimensions we blamed a link between length and direction, and stored the items' own spreads too.
  It changed nothing. The cause was a head rounded up from 4 dimensions to 16.

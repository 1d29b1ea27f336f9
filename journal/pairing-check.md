# Telling a wrong pair from a right one

## The problem

A tower and an index can be stamped with the same run and still not belong together: a script reuses a name, or the ids
are saved in another order than the vectors. Every checksum then passes, and every answer is garbage.

The first check was the obvious one: how often does an item from a user's own history outscore a random item? Chance is
0.5, and with 10,000 users we expected a wrong pair to land within 0.01 of it. The bar was 0.65.

## What we measured

`experiments/pairing/affinity.py` takes 1,000 users of an export, and makes 200 wrong pairs by turning the users' space
at random, as a new training run would. The two real models are those of `examples/two_tower`.

| Export | Own item against | Right pair | Wrong pairs | Wrong pairs at 0.6 or more |
|---|---|---|---|---|
| Reference, 100,000 items | random items | 0.916 | 0.429 to 0.567 | 0 |
| | items that others watched | 0.882 | 0.451 to 0.561 | 0 |
| | the same, less the mean user | 0.887 | 0.443 to 0.570 | 0 |
| 150 items | random items | 0.717 | 0.463 to 0.534 | 0 |
| | items that others watched | 0.700 | 0.469 to 0.531 | 0 |
| | the same, less the mean user | 0.817 | 0.467 to 0.526 | 0 |
| KuaiRec | random items | 0.922 | 0.261 to **0.789** | 34 |
| | items that others watched | 0.755 | 0.384 to 0.592 | 0 |
| | the same, less the mean user | 0.844 | 0.366 to 0.619 | 2 |
| MovieTweetings | random items | 0.941 | 0.124 to **0.869** | 62 |
| | items that others watched | 0.671 | 0.387 to 0.615 | 3 |
| | the same, less the mean user | 0.786 | 0.380 to 0.625 | 5 |

The first check looked sound on synthetic data and failed on real data. Watched items are popular items, which share a
direction, and users share one too. A wrong pair's result is then close to a single draw, the angle between the two,
however many users there are. No bar separates a wrong 0.869 from a right 0.717.

## The choice

Taking the rivals from other users' histories removes popularity. But a right pair then scores only 0.671 on
MovieTweetings, too near any bar: a false refusal stops a team's publishing. Subtracting the mean user as well leaves only
what is personal, and gave the widest gap: right pairs from 0.786 up, wrong ones up to 0.625.

`publish` requires 0.6 both against random items and in that last form. With under 100 users it skips the second. The
bar leans towards accepting, since a wrong pair must first get past the run names: up to 5 of the 200 would pass, but for the test of [B361](bugs/B361-unrelated-pair-passes.md).
The tower of a second KuaiRec run against the first run's items scored 0.45 and 0.51, and was refused.

It does not see a warm-started neighbour, whose space has hardly turned, and it refuses a model that ranks by
popularity alone, which is what `--allow-weak-pair` is for.

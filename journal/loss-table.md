# The table of loose bars and their chances

## The problem

A loose look ([tally-scan.md](tally-scan.md)) needs each item's chance of loss as a mean over rotations, fixed before the seed is drawn. The bound of `bars.cc` is for a given rotated query,
and some times too high. The prototype simulated 2e8 rotations, for 128 dimensions only.

## Options

| Option | Result |
|---|---|
| A short simulation of 2e5 draws, joined with an analytic bound for the small chances | The plan, and wrong. No simulation states under 37 / draws, here 1.9e-4, and the tally bears only 114 hits of that. The analytic part failed, as below. |
| The mean of the bound of `bars.cc` over drawn queries | Not built. Its confidence limit has the same floor, since the bound can reach 1. |
| 2e6 draws at `index build` | Built first for over 128 dimensions. Its floor of 1.9e-5 bears 164 hits, so no answer passed ([B1020](bugs/B1020-no-tally-passes-over-128-dimensions.md)). |
| 2e7 draws, built in | With its floor of 1.9e-6, nine in ten tallies at 2M items were over a fifth of the limit. |
| **1e8 draws built in for up to 128 dimensions, and 1e7 at the build for others** | Floors of 3.7e-7 and 3.7e-6. The table is 10 KB, and lies in `index.json`. |

A draw took 17 µs, and 8 with a vectorised sort and codes, on a crowded Zen 5. The built-in table keeps the prototype's allowed chances.
`experiments/loss_table/draw_loss_table` prints it.

## Static strict bars did not work

One table for strict rounds would have let them use the loose kernels, with no bars to work out for each query and group. `experiments/loss_table/mean_bounds.cc` is a rigorous bound over all rotations.
For a look it averages the bound of `bars.cc` over the query's order statistics. For the sieve it applies Chernoff's bound to all but six axes of a random 2-frame. It takes 0.65 s.

| At a chance of 1e-12 | Cosine 1 | 0.75 | 0.69 | 0.52 |
|---|---|---|---|---|
| The bar of the look of 32 ranks, where an ordinary item has 86 | 57 | 77 | 83 | None |
| The loose bar there, at 0.03 | 4 | 29 | 35 | 50 |
| The sieve's cut, where the item expects 230 times its cosine | 126 | 86 | 72 | 37 |

No look was left under a cosine of 0.69, and most hits need 0.25 to 0.45. The guess had been a loss of 5 nats in 28. Two things were overlooked.
Chernoff's bound is over 1 for odd queries, and their mean then rules. And at 1e-12 the odd queries are real: a rotation that puts 40% of a vector on one axis has about that chance, and shrinks all other coordinates.
Bars that follow the rotated query, as in `bars.cc`, pay for such a rotation only when it comes. A guard that sends odd rotations to a sweep might save the static table, and was not tried.

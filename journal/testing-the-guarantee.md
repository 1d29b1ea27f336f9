# Testing a chance of one in a million

These figures are of signatures, last in 3368a36. [rotated-codes.md](rotated-codes.md) has the same tests of what replaced them.

## The problem

The previous search passed every test that we had, and broke on the first data that its tests had not imagined. The new one claims
a bound for all data ([search.md](../docs/concepts/search.md)). Counting good answers cannot confirm it: a bar that is wrong by one, or picks
that repeat, raise the chance of a miss a few times, and it is still never seen. So each link of the argument is tested where it can fail.
All figures are from shared, busy Zen 5 virtual machines.

| Link | How | Result |
|---|---|---|
| The bars | A second integral, on another grid and without Owen's T (`bars_test.cc`) | All 2,550 are within 4.5e-9 |
| That both integrals pose the right question | The exact tail given 2,048 drawn distances, averaged over 20,000 draws, in NumPy | 16 bars: 0.6e-9 to 4.1e-9 |
| That real hyperplanes follow the formula | 300 seeds at a chance of 0.05, in 3 to 65 dimensions, two-sided | Within 4.5 standard errors at every length |
| Kernels | Against scalar loops, for every length and bar | Equal on every x86 target, and on three NEON targets |
| Whole searches | Catalogs built to hurt, at a chance of 0.1 a look (`guarantee_test.cc`) | Below |

NEON ran under qemu, from GCC 14, with `std::sort` for Highway's sort and a stand-in for its detection of targets. One whole search at the wide chance
lost the same 0.1597 of its items there as on AVX-512. No Arm machine has run it.

## Catalogs built to hurt

An ordinary item lies well above the threshold and inside its tile's radius, so its bar has slack. Here a crowd of ties holds the
threshold, the planted items lie 0.0001 above it, and all residuals have nearly one length. The bound is 0.1 for an item, and 0.1 × planted / 11 for an answer.

| Planted | Cosine | Lists | Queries | Items lost | Answers that lost 11 or more |
|---|---|---|---|---|---|
| 11 copies | 0.6 | one | 160 | 0.044 | 0.044 |
| 12 copies of a residual | 0.7 | two | 160 | 0.041 | 0.025 |
| 13 near copies | 0.8 | one | 160 | 0.069 | 0.063 |
| 40 alike | 0.6 | two | 160 | 0.051 | 0.056 |
| 100 independent | 0.6 | one | 32 | 0.059 | 0.156 |
| 199 independent | 0.8 | two | 32 | 0.027 | 0.063 |
| 200 copies | 0.7 | one | 160 | 0.019 | 0.019 |
| 20 to 50 | 0.9 to 1 | either | 224 | 0 | 0 |

Eleven copies come within about half of the bound, so Markov's inequality gives little away. Near cosine 1 a bar of 0 is already safe, so
those rows test the counters, not the chance.

On the reference workload, the hard cases and four trained models (`outcomes.py --look-chance 0.1`, 33,610 answers), at most 0.011 of items were
lost, on data without structure. `duplicates` had the most answers under the floor, 1.8%, and one had no right item: copies fail together.

## Planted bugs

`experiments/guarantee/plant_bugs.py` puts 18 bugs into a copy of the source, one at a time: shared seeds, wrong bars, correlated hyperplanes, repeated
picks, wrong counters, missing allowances and a lax merge. The tests catch all 18. Their first version caught 14:

- **The bar of the next level** changes a rate too little to see. It is now compared directly.
- **No allowance for rounding at 8 bits**, on either side, went unseen twice. A bound that loses *every* item only causes another round, which finds
  them. And the loss of 20 best items is no miss by the rule for ties, if the crowd that replaces them also holds the 200th place.
- **No allowance for float32** shows only where its rounding exceeds that of 8 bits, as with a common part a million times the rest.

## What broke

**Float32 cannot order everything.** The checker forgives 1e-5 of a score, but rounding grows with the vectors' lengths. Against float64, of 100 answers:

| Catalog | Under 0.95 | Most missed | By NumPy's float32 brute force |
|---|---|---|---|
| 3,000 near copies, 1e-6 apart, that score about 0 | 100 | 44 | 92 |
| A common part of length 1e6, orthogonal to the users | 46 | 20 | 40 |
| The same, of length 1e5 | 0 | 3 | 8 |
| Items of length 1e-42 | 14 | 15 | 11 |

Scores have since been summed in float64 ([B371](bugs/B371-scores-summed-in-float32.md)). Nothing was missed with lengths over 40 decades, dimensions scaled inversely by 1e16, one-hot, binary, equal
or zero items, rank 2, or 1 to 2,048 dimensions.

## Stored generations of format 2

Release 5724c97 published `creators` at 200,000 items, and left 102 of 1,000 fans under 0.95, the worst at 0.84. The new search missed no item from that
same store, before or after a rollback. Such a generation has no map and only an imitated sample, which costs time:

| Data | Second rounds, format 2 | Format 3 | Replicas' µs, format 2 | Format 3 | Scored at 8 bits, format 2 | Format 3 |
|---|---|---|---|---|---|---|
| Reference, 2M | 0 of 10,000 | 0 | 889 | 548 | 2.9% | 1.8% |
| Reference, 200,000 | 0 of 8,000 | 0 | 173 | 147 | 8.5% | 7.6% |
| `heavy-norms` | 0 of 4,000 | 0 | 218 | 124 | 18% | 6.0% |
| `dominant-dims` | 0 of 4,000 | 0 | 764 | 146 | 54% | 6.3% |
| `duplicates` | 2.4% | 0 | 195 | 162 | 3.4% | 2.6% |
| `creators` | 0 of 4,000 | 0 | 580 | 744 | 63% | 55% |

The 2M row is one catalog in both formats. The others are fresh draws for each, and their times are noisy.

## The long run

`experiments/guarantee/outcomes.py` judges ten million answers. Brute force would cost more than the search, but the chance is over the seed: so each user is
put to several builds, and one brute force judges them all. It has no exclusions, takedowns or lost shards, which `search_test.cc` covers.

At a hundredth of its size, none of 103,330 answers missed an item. Data without structure was dearest: 85% of its items were scored at 8 bits, against 55% for
`creators` and 7% for the reference workload, all at 200,000 items.

## A second check of the rotated codes

Someone who had not written the derivation followed it against the code, and found every step right. Three things around it were mended. The bound for
paging was true only of a `count` of 200. Takedowns were not among the assumptions. And a residual under 1e-30 was coded at less than length 1, outside the proof,
though no miss came of it. Markov's step never needed a `count` of 200.

| Check | Result |
|---|---|
| 1,260 bars by importance sampling given the query, at 128, 160, 384, 1,024 and 8,192 dimensions | None uses over 0.50 of its chance. The median is 0.016 at 128, 0.06 at 384 and 0.17 at 8,192. |
| That sampler against plain draws, at a chance of 0.01 | Within 8% wherever they had 100 misses |
| Five mean bars against the prototype's simulation | Within 1 |
| Real rotations of axis-aligned items in 1,030 to 8,192 dimensions, at a chance of 0.3 | Within 9% of the rate for random vectors |
| 12,432 answers against float64, in 1 to 8,192 dimensions: copies, near ties, axes, rank 3, lengths from 1e-33 to 1.8e19 | No item missed, beyond float32's rounding. Half had exclusions, and a third a lost shard on AVX2. |

The slack is about one step of a short look's bar. At 128 dimensions the two longest looks could be at least 2 lower. Tilting the whole Gaussian vector, and normalising it
afterwards, was too noisy to use. The tests had come to measure one level of each look, so `bar_chances_test.cc` now measures them all.

## A model's review of the tighter bar, the sieve and paging

A model that had written none of them followed [the proof](../docs/search-proof.md) against the code of b0b0ec7, with each rounding. Every step held, and the chances add up to 9.93e-7.
Where gateways or replicas of 0.3.0 take part, the bound is no worse than theirs.

It found one claim wider than its proof. Markov's factor is 20 (1 + m / n) for the n items that are judged, and the sum takes n ≥ 200. A lost item is never excluded, so it
spoils every later page. For pages of 19 the bound is thus 6.1e-6, so the floor is promised for the answer of 200 whose head a page is. Bars that follow `count` would close the gap, but pages of 10 would need an exact scan from 500 exclusions on.

| Check | Result |
|---|---|
| 190 bars of all 13 looks, at 128, 384 and 1,500 dimensions and both chances, for normal, flat, spiky and shifted queries. Multilevel splitting on the whole random vector, with no formula for a density. | None uses over 0.41 of its chance at its own cosine. |
| The same bars at two higher cosines each, up to 0.999, which is what the tighter bar adds | At most 0.15 |
| That estimator against 200,000 plain draws, at a chance of 0.01 | Within 16% wherever they had 100 misses |
| The sieve's margin against the incomplete beta function, at 128 to 8,192 dimensions | 0.73 to 0.81 of its chance |
| The sieve's kernel on 5 x86 targets, with T lowered until it drops the pair: 32,745 pairs, with spiky items, coordinates at a code's edge, cosines up to 0.999999 and lengths over 40 decades | It never drops one early. The chance of that T is at most 0.21 of the sieve's. |
| Whole searches of 8 catalogs, each with 96 queries and 3 seeds. 200 items lie 0.0002 or more above 400 ties: independent, in copies of 20, at all higher cosines, short and near cosine 1, or sparse. | At a chance of 0.1 a look, at most 0.025 of items are lost. At the real chance, none in 2,304 answers. |

Copies came nearest: 40 of their 288 answers were under the floor at the wide chance. NEON was not run.

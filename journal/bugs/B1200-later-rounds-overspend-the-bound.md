# B1200: later rounds could spend more than their share of the bound

**Found by** a model that had not written the scan, reading `docs/search-proof.md` against the code at 757a446. It was never released.

**How it showed.** In the sum alone. A strict round's allowance of 50,000 items halved only after a strict round. But exclusions may know the seed and choose the kind of the first round,
so the union has both a strict first round, and a strict second one over other shards. That is 150,000 items in place of 100,000, and 1.05e-6 in all.

**Fix.** The allowance halves after every round.

**Test.** `EachRoundOfAnyKindHalvesTheDepthOfTheNext`.

## The rest of that reading

| Finding | Outcome |
|---|---|
| Whether a replica obeys a cap's tiers depends on how many queries share the frame, and that changes the look of a first round on runs | The proof now assumes that this does not depend on the seed. Doubting such rounds would count 2,300 items for each replica, and so end in an exact scan. |
| The loose sieve runs only for a crowd with enough pairs, so one query can lose an item in one batch and not in another | The floor holds. The manual had promised equal answers, and no longer does. Sieving every pair would restore that, and has not been timed. |

It recomputed the tally's three examples, and its own 1.5 million draws stayed under the loss table at nine pairs of depths.
It did not read the vector kernels, the hard bounds at 8 bits, the filters' masks or the tables over 128 dimensions, and it ran no planted catalog.

# B1720: the record's judge made other vectors than the cluster had

A fault of `tests/record`, and not of the server.

**How it showed.** One answer of seed 74 seemed to lack its 200th item, of score 0.7013638, and had one of 0.7013509 in its place. It had all 200 items, so the length rule held.
We had blamed its cap and its two vectors, and 359,000 such searches had found nothing.

**How it was found.** The last rank and a near tie both point to scores that are a little off, and those would show in far more answers than a swap does. The judge allows an error of 5e-3 of the two lengths' product.
We played seed 74 again with a cap on nearly every request, and reported any error over 1e-6. Over 10,000 of 76,078 answers had one, and none lacked an item. In the part that we sorted out, all errors were in runs stored as float16.

**Cause.** The player and the judge each make the vectors from the seed, with a product in float32. The player gets a clean environment. The judge had inherited `OPENBLAS_CORETYPE`, and so summed in another order.
Rounding to float16 then turned a few of those last bits into a whole step of 1e-4.

| Scores of the float16 runs, in a part of the same record | Worst error |
|---|---|
| Judged with the other kernel | 5.2e-5 |
| With the player's | 2.0e-7 |

The first record was not kept, so that very answer could not be judged again. Its gap of 1.3e-5 lies well within these errors.

**Wrong guesses.** Subnormal halves read as zero, the rough sort in `Ranking`, and added items stored with fewer bits.

**Fix.** The product is in float64. Passing the environment on would not help a record that is judged on another machine.

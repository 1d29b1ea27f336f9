# B1020: over 128 dimensions, nearly every loose round was doubted

**Found by** the scan's benchmark, on the hard case of 256 dimensions. It was never released.

**How it showed**. 99% of queries took a second round. No answer was wrong.

**Cause**. A table from 2e6 draws states no chance under 1.9e-5, and the tally bears 164 hits of that. It was guessed to bear all 189.

**Fix**. The build makes 1e7 draws.

**Test**. `Certificate.AWholeAnswerPassesAtTheLeastChanceOfADrawnTable` fails with 2e6.

**Cost**. Two minutes or more of CPU for each build that deals such a catalog at random.

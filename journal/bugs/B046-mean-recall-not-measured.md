# B46: `--mean-recall` was promised where it was not met

**Found by** a model testing the request path.

**How it showed.** With one coordinate 10,000 times the others, 0.95 was published and the sample's own requests got
0.85.

**Cause.** The 8-bit test lost items at a risen threshold (B47). The fit lowered the share of tiles while that sufficed,
and never tried whether all of them did. `--mean-recall nan` also passed the flag's range.

**Fix.** It tries that first. If it falls short, or the sample is too small to show it, the generation keeps the
guarantee, which meets any R.

**Test.** `Search.AMeanRecallHoldsWhereOneCoordinateDwarfsTheRest`,
`SearchTest.AMeanRecallThatTheSampleCannotShowIsKeptByTheGuarantee` and `Search.AMeanRecallMustBeANumberInItsRange`,
which failed before.

**Cost.** Such a generation costs as much as one without the flag. One more search of the sample at `publish`.

**What failed.** The first test was to see the fall-back on that catalog. With B47 mended, it misses nothing at any
scale from 1,000 to 1,000,000, and needs none.

# B2037: under `--mean-recall`, most added videos were never found

**Found by** a model testing the search.

**How it showed.** Answers were complete and named the position, but had a third of the added videos that belonged in them, or none. Copies of a shard disagreed, since each groups its additions in its own way.

**Cause.** Added parts were scanned with the generation's lossy bars and its end level. Those were fitted to the index, whose lists are far narrower than a part's.

**Fix.** A part gets `Codebook::Guaranteed`, and a scan obeys an end level only with a lossy codebook. A `ScanJob` used to prepare its queries once, for the first codebook that it met. The parts would then have kept the index's lossy bars, so it now prepares them once for each of the two.

**Test.** `MeanRecall.AddedItemsAreAllFound` found 0.46 of them in runs and 0.14 when dealt at random, and now all.

**Cost.** Added items cost what they do under the guarantee. With 4% added, the test's tile visits rose by 11% and 18%.

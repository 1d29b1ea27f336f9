# B2550: packing gave an attribute the value of another with an alike name

**Found by** a model that checked a record of requests against the promises.

**How it showed.** One `items set` gave a video an `age_rating` of 18 and a legacy `ageRating` of 4. The next generation had only `age_rating`. Once the log was packed, a restarted replica served the video under `age_rating <= 12`.

**Cause.** `FindColumn` chooses among the columns of one batch, and takes an alike name if the exact one is absent. The packer and the compactor cut each batch into one for each column, so a pack did not mean what its segments meant.

**Fix.** Columns with alike names stay in one batch, in their order. A row stays while any of its values does.

**Test.** `APackMeansWhatItsSegmentsMeantUnderEverySpelling`, over seeded schemas and writes.

**Cost.** A replaced value stays in the store as long as one with an alike name that was written with it. For what 0.6.0 packed, see B2552.

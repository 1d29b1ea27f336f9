# B2555: a pack dropped a value that a later write had not replaced

**Found by** a model testing the fixes of B2550 and B2552.

**How it showed.** A video's `ageRating` was set to 18, which counted for the next generation's `age_rating`. A third generation had both, and `ageRating` was set to 4. After a rollback to the second and a pack, a restarted replica served the video under `age_rating <= 12`.

**Cause.** The packer and the compactor took a value as replaced by any later one with the same name and id. Since B2552 the later one may be `not_for` an attribute that the earlier one reaches.

**Fix.** `KeepValues` gives both of them a key of the name and `not_for`.

**Test.** `APackMeansWhatItsSegmentsMeantUnderEverySpelling` now draws `not_for` too.

**Cost.** A pack keeps an item's last value for each such list, not just one.

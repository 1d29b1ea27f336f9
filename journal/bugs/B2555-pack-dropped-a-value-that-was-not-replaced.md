# B2555: a pack dropped a value that a later write had not replaced

**Found by** a model testing the fixes of B2550 and B2552.

**How it showed.** A video's `ageRating` was set to 18, which counted for the next generation's `age_rating`. A third generation had both, and `ageRating` was set to 4. After a rollback to the second and a pack, a restarted replica served the video under `age_rating <= 12`.

**Cause.** The packer and the compactor took a value as replaced by any later one with the same name and id. Since B2552 the later one may be `not_for` an attribute that the earlier one reaches.

**Fix.** `KeepValues` gives both of them a key of the name and `not_for`.

**Test.** `APackMeansWhatItsSegmentsMeantUnderEverySpelling` now draws `not_for` too.

**Cost.** A pack keeps an item's last value for each such list, not just one.

**A second reading**, by a model that did not write the change. It kept the seeds and the assertion. But its new draws came from the same generator, so none of the former 1,000 cases was run any more.
The test now runs those cases, the 1,000 with `not_for`, and 1,000 in which a column may name itself (B2556). So it is at least as strict as either version.
Four mutations of the packer each fail it: splitting by exact names, a key without `not_for`, a key of the plain name, and keeping a row by its last column alone. The second is first caught at seed 525 of the second set, and at seed 2 of the third.

# B2571: another model's staged generation hid the serving one's gap from `items missing`

**Found by** a model that checked a record of requests against the promises.

**How it showed.** `wide` was rolled back to run x, and lacked three videos. Once `default` had a canary of x with those videos, they were no longer listed, so `fill_gaps` left them unserved.

**Cause.** Only a run's staged generations were compared. The fix of B2553 added the serving one of the same model alone.

**Fix.** Each serving generation of the run is compared, in any model. As in B2553, only ids that the staged catalog has are listed, since an addition reaches that too.

**Test.** `NorDoesAGenerationOfItsRunThatAnotherModelHasStaged`, which failed before.

**Cost.** One more comparison for each model that serves the run. A video that the staged export has dropped is listed only after its cutover or withdrawal.

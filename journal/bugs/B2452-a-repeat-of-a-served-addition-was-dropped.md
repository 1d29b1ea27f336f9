# B2452: a publish dropped a video that served by an addition, and was added again elsewhere

**Found by** a model testing the clients.

**How it showed.** A video was added to two models' runs before an export's position, and to the other model's again after it. The export lacked it, and went live unheld.

**Cause.** The gap took the serving generation to have only its catalog and the additions in the stretch that was being counted, and not the earlier ones.

**Fix.** It looks for the remaining ids in the earlier additions too.

**Test.** `ARepeatCountsIfAnEarlierAdditionServesIt`, which failed before.

**Cost.** While ids are in doubt, the serving run's additions are read once more.

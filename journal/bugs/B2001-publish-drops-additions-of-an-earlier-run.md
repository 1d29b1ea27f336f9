# B2001: a publish dropped confirmed additions, once one export had had them

**Found by** a model testing added items, and by one that checked a record of requests.

**How it showed.** Videos were added to run a, and run b's export had them. Run c's export had been read before they came. It went live unheld, and they were gone. So did a refresh of b, and an index without `--position`.

**Cause.** The hold for `fresh-gap` read only the serving run's additions, and none for a refresh. The judge in `tests/record/` made the same mistake.

**Fix.** The gap is between two generations: the ids that were added to any run after the staged one's position, which the serving one has and the staged one lacks.
A catalog's ids are now read from the section that has a checksum. Indexes from before 0.6.0 lack that section, and their ids are still read unverified.

Holding every lower position was turned down. It would stop sound slow jobs, and no addition could end it.

**Test.** `OverlappingExportsDropNoAdditionUnheldAndWhatIsListedEndsTheHold`, `ADamagedIdOfTheCatalogFillsNoGap` and `test_a_slow_export_is_held_for_what_the_serving_run_has_from_its_own_export`.

**Cost.** The hold and `items missing` read all runs' additions after the position, and sometimes the serving catalog's ids. An export without `--position` can no longer drop a video that was once added, unless it is taken down.

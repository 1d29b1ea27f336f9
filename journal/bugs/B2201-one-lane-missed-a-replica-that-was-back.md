# B2201: a gateway left out a replica that had just answered it

**Found by** CI, in which `test_replicas_that_are_behind_a_change_fail_only_filtered_requests` failed now and then.

**How it showed.** A paused replica was resumed, and the gateway gave a complete answer. The next request got "no shard of generation 1 answered in time".

**Cause.** A gateway with over eight cores has several lanes, and each dials on its own timer. One had reconnected, and the other was still backing off, so its round ended at once without the shard. On a few cores there is one lane, which fits the test's passing alone. We inferred this from the code, and have no logs of the run that failed.

**Fix.** The lanes share when each replica last spoke. If a shard is short of copies, and another lane has heard the replica since this one lost it, this one dials at once and its round waits for that.

**Test.** `ScatterTest.AReplicaThatIsBackForOneLaneIsBackForAll` failed 12 of 30 runs without the fix. The cluster test is unchanged.

**Cost.** One reading of the clock and one atomic store for each frame that a gateway gets.

**What failed.** Noting a sighting only once in each upkeep left 1 failure in 30: a lane could learn of an old failure just after it.

**A second fix.** A model testing the first found that a lane whose connection was silent but open did not dial again, so after a cut of under a second one more answer was partial.
Now it does, as does one whose dial hangs. `ScatterTest.ALaneWhoseConnectionIsSilentDialsAReplicaThatAnotherHears` fails without that.

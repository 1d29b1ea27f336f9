# B2465: after the loss of one claim or marker, the clean-up deleted a generation's files

**Found by** a model testing the operator's tools.

**How it showed**. The store lost the claim of an open canary, or the marker of the previous generation. The next clean-up deleted its intact files.

**Cause**. The clean-up knew a canary only by its claim, and a rollback target only by its marker. Nothing stored those again.

**Fix**. A canary's marker keeps its files too. Before each clean-up, the leader stores again a canary's claim, and the markers of the generations that etcd has in its history or as rollback targets.

For a marker that is lost together with etcd, the log of generations now says of each whether it was the floor. The clean-up deletes a claim before the last marker, so such a generation that has only its claim gets its marker again.
The leader also stores again the claim of any served generation that is not logged yet. Only that claim says what a rollback has undone, and a model testing the operator's tools had rolled-back attributes go live without it.

**What failed**. A model testing that fix lost a second model's target all the same: after a recovery, the clean-up began before that model had a record. Now the store's lineup says which models to mend (`test_a_later_models_marker_that_is_lost_with_etcd_costs_no_rollback_target`).

**Test**. `Sweep.ACanaryKeepsItsFilesWithoutItsClaim` and `test_a_lost_marker_costs_no_rollback_target`. `test_a_marker_that_is_lost_with_etcd_costs_no_rollback_target` and `test_a_rollback_whose_claim_is_lost_still_holds_what_it_undid` failed before the second fix. `Sweep.TheLogBringsBackLostMarkersOfFloorsAndNoOthers` checks that no canary and nothing cleaned up comes back.

**Cost**. Five more listings and a few reads for each model in a clean-up, and at most one more empty object for each generation.

**What was left in 0.7.0**. A marker still cost its generation if it is lost in the midst of a clean-up, or together with etcd before 0.7.0 has logged the generation. The log follows the next cutover within seconds, but has no such word on what 0.6.0 logged.
A claim that is cleared and has no marker is also what a leader leaves that died before its commit, and 0.6.0 logged an ended canary as it did a floor. Marking those would make a model that never went live the target of a plain `rollback`.
The `rolled-back` hold misses the last rollback from the loss of its claim until the next clean-up, and for good if etcd is lost meanwhile.

**Fixed in 0.8.0** by the [inventory](../inventory.md), which has each generation before it is acknowledged, and replaces all that mending. `Releases.AloneDeleteAndOnlyAfterSixHours` loses such records at random,
and `tests/test_damaged_restores.py` has both former expected failures.

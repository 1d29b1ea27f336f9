# B2465: after the loss of one claim or marker, the clean-up deleted a generation's files, fixed in part (open)

**Found by** a model testing the operator's tools.

**How it showed**. The store lost the claim of an open canary, or the marker of the previous generation. The next clean-up deleted its intact files.

**Cause**. The clean-up knew a canary only by its claim, and a rollback target only by its marker. Nothing stored those again.

**Fix**. A canary's marker keeps its files too. Before each clean-up, the leader stores again a canary's claim, and the markers of the generations that etcd has in its history or as rollback targets.

**Test**. `Sweep.ACanaryKeepsItsFilesWithoutItsClaim` and `test_a_lost_marker_costs_no_rollback_target`.

**Cost**. One more listing for each model in a clean-up.

**What is left**. A marker that is lost together with etcd, or in the midst of a clean-up, still costs its generation: `tests/known_bugs/test_open_markers.py`. No fix has been tried.

# B241: four bad runs push out a good model that served briefly (open)

**Found by** a model reading the project's records.

**How it showed**. Five runs in a row leave the first one's files deleted, if it served under six hours and was never rolled back to.

**Cause**. The store keeps a bounded number of models, and nothing told it which were good.

**Fix**. `genpin keep N` tells it. See [keeping-generations.md](../keeping-generations.md).
Without it, the clean-up keeps the last generation that served for ten minutes, for an hour and for six hours. So no burst of briefer runs pushes out the model from before it.

**Test**. `Sweep.BadRunsLeaveAGoodModelThatServedBrieflyIfItIsKept`, `Sweep.NoNumberOfBrieferRunsPushesOutOneThatServedLonger`, and the `Retention` tests.

**Cost**. A generation's room for each that is kept. Up to three more by their service. A model that nobody has named still goes after four runs, if one of them served about as long, or if it served under ten minutes: `tests/known_bugs/test_open_retention.py`.

**What failed**. No rule can do without the operator. Take N runs in a row that pass every check and serve equally long. The store is the same whichever of them the operator
later calls the last good one, so a rule that is right each time keeps all N, for every N. Keeping models by age only moves the bound, and lets a job that publishes in a loop
fill the store, which also stops takedowns.

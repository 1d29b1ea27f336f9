# B241: four bad runs push out a good model that served briefly (open)

**Found by** a model reading the project's records.

**How it showed**. Five runs in a row leave the first one's files deleted, if it served under six hours and was never rolled back to.

**Cause**. The store keeps a bounded number of models, and nothing tells it which were good.

**Fix**. None is possible. Take N runs in a row that pass every check and serve equally long. The store is the same whichever of them the operator
later calls the last good one, so a rule that is right each time keeps all N, for every N. Keeping models by age only moves the bound, and lets a job that publishes in a loop
fill the store, which also stops takedowns. The export can be published again, with `--allow-older`.

**Test**. `Sweep.FourBadRunsLeaveAGoodModelThatServedBriefly` shows it, as an expected failure.

**Cost**. None.

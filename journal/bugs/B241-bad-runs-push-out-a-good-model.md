# B241: four bad runs push out a good model that served briefly (open)

**Found by** a model reading the project's records.

**How it showed**. Five runs in a row leave the first one's files deleted, if it served under six hours and was never rolled back to.

**Cause**. The store keeps a bounded number of models, and nothing tells it which were good.

**Fix**. None: any bound has such a case. The export can be published again, with `--allow-older`.

**Test**. `Sweep.FourBadRunsLeaveAGoodModelThatServedBriefly` shows it, as an expected failure.

**Cost**. None.

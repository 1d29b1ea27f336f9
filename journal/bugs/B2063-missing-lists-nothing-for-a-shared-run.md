# B2063: `items missing` listed nothing for a held run that two models have

**Found by** a model testing added items, and by one that checked a record of requests.

**How it showed.** A run served in `default`, and was held for `fresh-gap` in another model. The command that the hold names printed no id, so the hold never ended.

**Cause.** It took the run's first generation in any model.

**Fix.** It lists what any staged generation of the run lacks. Additions go to a run and not to a model, so it needs no `--model`.

**Test.** `ARunThatTwoModelsHaveIsListedForWhereItIsStaged`.

**Cost.** None.

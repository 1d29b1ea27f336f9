# B2101: `items add` named no staged run of another model

**Found by** a model testing added items.

**Cause.** Its notes went by the record of `default` alone. Later additions hold no rollout, so that note is a writer's only warning.

**Fix.** They go by the kept generations of all models.

**Test.** `test_an_addition_names_the_runs_of_other_models`.

**Cost.** The command reads the kept generations twice.

# B828: a refresh of the serving catalog superseded a staged new model

**Found by** a model using genpin as a new user would.

**How it showed**. A new model was staged. A job that republishes the serving run with fresh videos ran with `--if-serving`, was acknowledged, and the model was dead for good.
Three refreshes also took the model before last out of the rollback targets.

**Cause**. The higher id always won, and an id says when a command ran, not how new its model is. `--if-serving` looks only at the floor. The clean-up counted sets of files, and each refresh is one.

**Fix**. Training runs are ordered by their first claim, and a publish supersedes no newer run (`precedence.h`). The check is part of the swap that stages.
A staged model that was rolled back before has no such protection. The clean-up also keeps the last generation of each of the last four runs.

**Test**. `test_a_held_generation_can_be_left_staged` gets `acknowledged` from 0.5.0. `Decisions.ARefreshOfTheServingRunDoesNotSupersedeANewModel` and the four after it,
and `Sweep.RefreshesOfOneRunsCatalogPushOutNoOtherRun`.

**Cost**. While a new model is held, refreshes fail until someone accepts or aborts it. A store with refreshes holds up to two more generations than before.

**Options**.

| Option | Why not |
|---|---|
| `--if-serving` refuses if anything is staged | The default stays unsafe, and the retry of a killed publish would fail on its own generation. |
| No publish supersedes anything | One held model would stop every later one, its repair included. |
| Only the serving run may not supersede | The retry of an overtaken job, or a refresh of the run before, does the same harm. |
| A held generation may be superseded | A refresh every few minutes would remove it before any operator had looked. |
| The refresh waits for its turn | Once the new model serves, the refresh is of an older run, and is only held. |

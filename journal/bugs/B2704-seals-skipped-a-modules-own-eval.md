# B2704: a seal skipped a module's own `train(False)`

**Found by** a model trying faults that users of other systems have reported.

**How it showed.** A module built its item table in `train(False)`. It went live as sealed with the table of an earlier validation, and answers had 66% of its best 200.

**Cause.** The helpers set each layer's `training` and never called `eval()`, since exported modules refuse that. To call it would also have changed the id of a model that merges adapters there.

**Fix.** With [seals made from files](../seals-from-files.md) the id is that of the files, so the weights in memory may change. The trainer's side and each loading process call `eval()`, and pass over a module that has only one mode. The trainer's layers then get their modes back through their own `train`.

**Test.** `test_a_modules_own_switch_to_eval_mode_runs`.

**Cost.** A module that merges an adapter in `eval()` and takes it out in `train()` goes on training with that rounding, as after any validation.

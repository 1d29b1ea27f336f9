# B17: the model that was last rolled back to was deleted after 16 more generations

**Found by** a model testing the control plane.

**How it showed**. After a rollback and 32 hours of publishes, `rollback --to` said "cleaned up".

**Cause**. The search for the last good model stopped at the 16th generation.

**Fix**. It has no limit. What made a generation good is in the log, so it outlasts the claims around it.

**Test**. `Sweep.KeepsTheModelThatWasRolledBackToHoweverManyFollow` fails with the limit.

**Cost**. One more model may stay in the store for good.

**What failed**. Four bad runs still push out a good model that served under six hours and was never rolled back to. Nothing tells it from them, so
any bound on the models that are kept has such a case. Its export can be published again, with `--allow-older`.

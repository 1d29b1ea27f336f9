# B2401: parts of a gateway knew only `default`

**Found by** a model reviewing the design.

**How it showed.** A gateway that served only a named model skipped its `--stop-delay`. By reading, it also counted as out of service, and so could be left out of a trial.
One that was stopped in another model's trial counted against that generation, and batches were sized for the tower of `default`.

**Cause.** Each place asked for one floor.

**Fix.** They go by all models. `/readyz` still goes by `default`, as documented. `genpin_live_recall` is still withdrawn when its audit was of a model with a lower generation than that of `default`.

**Test.** `test_a_gateway_that_serves_only_a_named_model_keeps_its_stop_delay` and `test_a_gateway_that_serves_only_a_named_model_is_in_service_for_its_trial` fail without the fix. The stop in a trial and the size of batches have no test of their own.

**Cost.** Beside a dear model, a cheap one's requests are planned in smaller groups.

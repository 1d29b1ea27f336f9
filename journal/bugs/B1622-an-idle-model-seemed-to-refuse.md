# B1622: the status of an idle model said that every request was refused

**Found by** the same record as B1620. It was never released.

**Cause.** Gateways report their answers by model, but not their refusals. So a model without traffic had no answers beside the other models' refusals.

**Fix.** The problem is shown only if no model answers. Gateways also name the model of each refusal, and `status` lists a model's own. A request that is refused before it has a model, as in an overload, counts for all.

**Test.** `StatusView.AnIdleModelIsNotBlamedForTheRefusalsOfOneThatAnswers`.

`test_a_models_status_lists_only_its_own_refusals` failed before the second part.

# B1622: the status of an idle model said that every request was refused, fixed in part (open)

**Found by** the same record as B1620. It was never released.

**Cause.** Gateways report their answers by model, but not their refusals. So a model without traffic had no answers beside the other models' refusals.

**Fix.** The problem is shown only if no model answers. The refusals that `status` lists are still those of the whole cluster.

**Test.** `StatusView.AnIdleModelIsNotBlamedForTheRefusalsOfOneThatAnswers`.

**Still open.** `test_a_models_status_lists_only_its_own_refusals` shows what remains, and is expected to fail.

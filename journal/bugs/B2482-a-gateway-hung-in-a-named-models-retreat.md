# B2482: a gateway that started in a named model's retreat never became ready

**Found by** a model testing the operator's tools.

**How it showed.** The gateway refused that model and failed `/readyz`, and the retreat waited for it without end.

**Cause.** Since B1624 a starting gateway loads a retreating canary first. But a node found a generation's model only by floors and staged ids, and else took `default`. So each load of that canary was cancelled as unwanted.

**Fix.** A canary's id leads to its model too.

**Test.** `test_a_gateway_that_starts_in_a_named_models_retreat_lets_it_end` fails without the fix.

**Cost.** None.

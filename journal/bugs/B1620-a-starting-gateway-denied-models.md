# B1620: a gateway that had just started said that models and routes did not exist

**Found by** a record of clients under faults, made by a model that had not written the code. It was never released.

**How it showed.** For about 2 s after a restart, 332 requests for an existing route or model got `NOT_FOUND`, which clients do not retry.

**Cause.** The name was looked up before the permit was checked, in a lineup that was still empty.

**Fix.** Without a permit, a request that names a model is `UNAVAILABLE`. With one, the gateway has read the lineup, since [B1621](B1621-route-set-returned-early.md).

**Tests.** `test_a_gateway_that_has_not_heard_of_the_models_denies_none`, and the simulation of two models.

# B2096: one lost gateway hid the `reason` of every refusal

**Found by** a model testing the clients.

**How it showed.** With one of three gateways dead, 20 of 20 requests with too high a `min_generation` ended as a bare `UNAVAILABLE`.

**Cause.** Both clients tried the dead gateway last, and reported only the last try.

**Fix.** A refusal with a reason outlasts later faults of gateways. After one, a gateway that is known to be silent is not waited for.

**Test.** `test_a_lost_gateway_hides_no_reason` and `ALostGatewayHidesNoReason`.

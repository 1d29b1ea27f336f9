# B2107: the Python client's own test request held a rollout

**Found by** a model testing the clients.

**How it showed.** A publish with `--require-filter` was held for "6 of 141 live requests" that no caller had sent.

**Cause.** The client tested a failed gateway with a bare request, which the trial took for traffic.

**Fix.** It sends a copy of a caller's request, as the C++ client does. The health service would have passed a gateway that reaches no replica.

**Test.** `test_a_silent_gateway_gets_no_caller_until_it_has_answered_a_probe`.

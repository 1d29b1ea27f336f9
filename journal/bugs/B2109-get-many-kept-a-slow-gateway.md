# B2109: `get_many` never avoided a slow gateway

**Found by** a model testing the clients.

**How it showed.** One that was 200 ms slower still got a third of the calls after 15 s.

**Cause.** Only an exchange of one request reported its latency.

**Fix.** Each call reports the time to its first answer.

**Test.** `test_a_list_tells_how_fast_its_gateway_is`.

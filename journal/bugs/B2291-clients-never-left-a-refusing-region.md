# B2291: behind a balancer, the clients never left a region that refused or hung

**Found by** a model testing the clients.

**How it showed.** East's lease ended, and the balancer took it out. Both clients were still refused 50 s later.

**Cause.** A balancer moves only new connections. The clients kept theirs for as long as it was open, and our own trial had killed the region, which closes it.

**Fix.** Both replace a connection that has served nothing for 3 s.
At first a request that expired in the handshake counted too. So a client with rare requests and a short deadline threw away each connection that it had just opened, as a model testing the fix found. A connection's first second no longer counts (`ARequestThatIsLostWhileDiallingCostsNoConnection`).

**Test.** `test_a_connection_that_serves_nothing_is_replaced` and `AConnectionThatServesNothingIsReplaced`.

# B293: the fix of B110 kept the C++ client on a frozen gateway

**Found by** a model testing the fixes to the clients.

**How it showed.** It lost 7.1 s of requests beside a ready gateway, where 0.4.0 lost 2.7.

**Cause.** The name's own link ranked above failed addresses even when its connection led to a silent gateway.

**Fix.** It does so only if it failed aloud, and so will dial anew. The Python client follows the same rule.

**Test.** `Balancer.RetriesOnTheNameAndNotOnItsAddressesThatHaveFailed`. The tester's script failed before the fix and
passes after.

**Cost.** None.

# B2294: the Java example stopped when only the name server was away

**Found by** a model testing the clients.

**How it showed.** From 55 s into an outage of DNS, every request failed.

**Cause.** To find added gateways it called `enterIdle`, which drops all connections before it looks the name up.

**Fix.** It refreshes the resolver, as the Go example does, and keeps its connections.

**Test.** It takes over a minute to show, so this was checked by hand. `tests/test_grpc_examples.py` builds and runs the example.

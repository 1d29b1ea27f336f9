# B2294: the Java example stopped when only the name server was away

**Found by** a model testing the clients.

**How it showed.** From 55 s into an outage of DNS, every request failed.

**Cause.** To find added gateways it called `enterIdle`, which drops all connections before it looks the name up.

**Fix.** It refreshes the resolver, as the Go example does, and keeps its connections.

**Test.** `test_an_example_keeps_dialling_and_asking_without_a_name_server`, which turns the JVM's cache of names off. It failed with the earlier example.

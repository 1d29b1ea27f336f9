# B2293: the Go example lost all requests when a gateway was killed after another's reboot

**Found by** a model testing the clients.

**How it showed.** Every request failed for 36 s, with a ready gateway in the name.

**Cause.** gRPC's pause between dials grows to two minutes.

**Fix.** Both examples dial again after a second.

**Test.** `test_an_example_keeps_dialling_and_asking_without_a_name_server` counts the dials. It failed with the earlier example.

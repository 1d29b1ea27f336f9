# B2293: the Go example lost all requests when a gateway was killed after another's reboot

**Found by** a model testing the clients.

**How it showed.** Every request failed for 36 s, with a ready gateway in the name.

**Cause.** gRPC's pause between dials grows to two minutes.

**Fix.** Both examples dial again after a second.

**Test.** The pause takes over a minute to grow, so this was checked by hand. `tests/test_grpc_examples.py` builds and runs both.

# B83: a gateway with 512 MiB ended a sound stream under overload

**Found by** a model reading the project's records.

**How it showed.** A stream of costly requests was ended with `RESOURCE_EXHAUSTED`, and its answers were thrown away.

**Cause.** A stream was read until 16 MiB were unanswered, which is more than its connection's share of a small
gateway's memory.

**Fix.** It is read until a 32nd of the clients' memory is unanswered, which is the same 16 MiB on a large gateway.

**Test.** `Grpc.ASmallGatewayHoldsAStreamOfLargeRequestsBackAndDoesNotEndIt`, which failed before.

**Cost.** On a small gateway, a client is held back sooner.

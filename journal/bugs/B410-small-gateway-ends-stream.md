# B410: a gateway of 256 MiB still ended a sound stream

**Found by** a model testing the core.

**How it showed.** Of six legal batches of 2 MB, 18 requests were answered, and the stream ended with
`RESOURCE_EXHAUSTED`.

**Cause.** One large message, parsed, was more than a connection's share of a small budget, and a stream took another
while it held one.

**Fix.** A connection may hold 48 MiB while half of the budget is free. A stream that is beyond its share reads on only
when all is answered.

**Test.** `Grpc.ASmallGatewayTakesTheLargestBatchesOneAtATime` and
`Budgets.BeyondAShareThereIsRoomForOneMessageWhileHalfIsFree`. The tester's script passes with 256 and 160 MiB.

**Cost.** On a small gateway one connection may hold up to half of the budget. Several such streams at once can still
pass that half, and then one is closed.

# B503: an idle gateway of 256 MiB ended a lone stream of legal batches, fixed in part (open)

**Found by** a model testing the core.

**How it showed.** Batches of many short strings or features ended 10 of 20 streams, with `RESOURCE_EXHAUSTED` or a reset. The fix of B410 had left this.

**Cause.** A connection could hold 48 MiB, but only while half of the budget was free, and that half is 32 MiB there. One parsed batch and the next in the stream's buffer passed it.

**Fix.** While the others hold under an eighth of the budget, one connection may take three quarters of it, up to those 48 MiB. Budgets from 96 MiB on are as before.

**Test.** `Grpc.ASmallGatewayTakesALoneStreamOfBatchesThatGrowMuchWhenParsed`, which failed before, and `Budgets.OnlyAConnectionThatIsNearlyAloneMayPassHalfOfASmallBudget`. The
tester's script ends none of its 20 streams.

**Cost.** Clients may make such a gateway hold 16 MiB more. Beside other clients that hold much, or with a smaller limit, such a stream can still be ended.

**Still open.** `Budgets.ALegalStreamOnASmallBudgetIsStillEndedBesideOthers` shows what remains, and is expected to fail.

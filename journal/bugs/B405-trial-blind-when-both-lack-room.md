# B405: the trial passed a tower whose weights took the room for its runs

**Found by** a model testing the core.

**How it showed.** After a cutover to a tower with a table of 320 MB, every long history got `RESOURCE_EXHAUSTED`. It is a twin of [B308](B308-trial-blind-to-memory.md).

**Cause.** Both towers share one pool, which shrinks as the staged one loads. So the serving one refused those requests too, and they did not count.

**Fix.** Where neither has room, the refusal counts if the staged generation is over 12 MiB larger. That is one loan of the pool, which gets a third of the room.

**Test.** `TrialTally.WhereNeitherHasRoomALargerGenerationIsBlamed`. The tester's script now ends in the hold.

**Cost.** A larger generation is held even if those requests would fit once the old one has gone, or never did. They are refused while it stays staged.

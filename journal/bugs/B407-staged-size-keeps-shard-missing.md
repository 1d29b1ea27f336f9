# B407: a staged generation that was too large kept a lost shard from being placed

**Found by** a model testing the core.

**How it showed.** Answers were still partial 140 s after a replica's loss, and complete 0.3 s after `abort`.

**Cause.** Placement asked whether another machine had room for the shard by the size of the staged generation's.

**Fix.** Machines stand in for a lost one by the size of what serves. The number of sets still goes by both.

**Test.** `Placement.AStagedGenerationThatIsTooLargeKeepsNoLostShardFromBeingPlaced`, which fails without it. The tester's script is complete after 61 s.

**Cost.** A larger staged generation may have to wait for the lost machine's replacement.

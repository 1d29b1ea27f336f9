# B2084: a replica that cannot load a second model keeps its place

**Found by** a model testing canaries and models.

**How it showed.** That model still lacked a shard after 110 s, though another replica had room.

**Cause.** The roll call judges a replica by `default` alone.

**Fix.** Placement counts the copies of each floor and canary apart. One that has failed to load for 10 s counts for nothing, and gets a stand-in that holds only that model's shard.
After two stand-ins have failed too, no more are tried. Failing the replica instead would let one broken model move every model's shards.

**Elsewhere.** These went by `default` alone too: the roll call beside an idle `default`, the haste for lost shards, cramping, the wait after a restore of etcd, both guards against stale plans, the pacing of loads, the roster's forgetting, and `upgrade next`.

**Test.** `TightMemory.ACopyThatOneModelCannotLoadGetsAStandIn`, `AModelThatNobodyCanLoadMovesNoCopyOfAnother`, `Upgrade.SparesTheCopiesOfEveryModelAndCanary`, `Roster.KeepsAStoppedReplicaWhileAnyModelLacksAShard` and
`PlanWriterTest.WritesNothingFromAStateWithAnotherGenerationOfAnyModel` failed without the fix. `FleetOfModels.ANamedModelFaresJustAsDefaultDoes` compares whole traces, and 231 of its 300 seeds differed.
`test_a_replica_that_cannot_load_a_model_gets_a_stand_in` was the expected failure.

**Cost.** Each write of plans also compares the other models' records.

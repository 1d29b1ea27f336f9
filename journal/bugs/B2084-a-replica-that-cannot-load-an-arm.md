# B2084: a replica that cannot load a second model keeps its place (open)

**Found by** a model testing canaries and models.

**How it showed.** That model still lacked a shard after 110 s, though another replica had room.

**Cause.** The roll call judges a replica by `default` alone.

**Fix.** None yet. Failing the replica would let one broken model move every model's shards. The copy should get a stand-in.

**Test.** `test_a_replica_that_cannot_load_a_model_gets_a_stand_in` is expected to fail.

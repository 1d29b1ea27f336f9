# B2028: a `remove` that said "nothing was changed" took effect

**Found by** a model testing takedowns and regions.

**How it showed**. The leader stored it as the next version, and died. A standby on a copy of the store refused it. Back on the right store, the version came into force.

**Cause**. A writer that found none of the queued changes refused them in etcd alone. Only an entry, which takes the version's number, proves that no other entry has the change.

**Fix**. If a node reports the leader's very store, the leader refuses them in a version of the list that changes nothing. Otherwise, and in the item log, their fate is unknown, and the command says so.

**Test**. `LogTest.AWriterOnACopyDoesNotRefuseWhatAnotherHasStored`. An older test had expected the refusal.

**Cost**. A command with the wrong `--store` uses up a version's number, or says that it cannot tell. It still names that flag.

# B935: a first `publish` said that the store holds no cluster

**Found by** a model publishing within seconds of `cluster up`.

**Cause.** A gateway that started before the controller had founded the cluster checked the store for takedowns at once. The problem stayed in its status until the next check, 2 s later.

**Fix.** It scouts only once it has joined, and joining wakes it. Until then, the store reader and the join check report a wrong `--store`.

**Test.** `AnEmptyStoreIsAFaultOnlyOnceThereIsACluster`.

# B252: a takedown that exited 0 stopped the gateways that could not read the store

**Found by** a model reading the project's records, which allowed it.

**How it showed**. With up to half of the gateways cut off from the store, a takedown succeeded after 8 s and named them. They refused until they could read it.

**Cause**. The store was the only way to the ids. A gateway that cannot learn them must stop, or the takedown would be a lie.

**Fix**. If a gateway has not reported a version after 1 s, the leader names up to three that have. They put the entry in their disk caches, and the other copies it through the service that
already carries towers between gateways. The digest in the record proves it. One gateway with the store is now enough for all.

**Test**. `test_a_gateway_without_the_store_gets_takedowns_from_a_peer_and_else_refuses` failed before. `TakedownLogTest.APeersEntryMustHaveItsDigestAndFollowTheListAtHand`.

**Cost**. A sleeping thread in each gateway. While one is cut off, each version takes a second longer and one more write of the record.

**What remains**. A gateway that reaches neither the store nor a peer still stops, as it must. So does one that restarts or loses its permit, takedown or not. Peers are asked only once an upgrade from 0.5.0 is complete.

**What failed**. These lost on paper. Keeping each entry in memory for peers would add up to 40 MB to every gateway. Reading the store on a peer's behalf would block the thread that answers probes.
Asking peers only after the store has failed would be too late for a store that hangs, since a request may take 10 s and the leader waits 8.

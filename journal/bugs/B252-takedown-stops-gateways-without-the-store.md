# B252: a takedown that exits 0 stops the gateways that cannot read the store (open)

**Found by** a model reading the project's records, which allow it.

**How it showed**. With up to half of the gateways cut off from the store, a takedown succeeds after 8 s and names them. They refuse until they can
read it.

**Cause**. A gateway that cannot learn the ids has three choices. It serves on, and the takedown is a lie. The takedown fails, and one broken machine
blocks a legal order. Or it stops. No fix removes that choice for a gateway that can reach nothing that has the ids.

**Fix**. None. A second way for the ids would make the case rarer: gateways that still reach etcd or a peer could get them there. That was not built.
etcd cannot carry a list of millions, so it would take a new transfer between gateways, and the gateway still could not restart. `status` warns of
such a gateway within 15 s, before any takedown.

**Test**. `TakedownTest.AGatewayWithoutTheStoreIsStillStoppedByAChange` is an expected failure.

**Cost**. None.

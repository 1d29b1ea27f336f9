# B3460: in an upgrade, a request with a new field had its whole batch refused

**Found by** upgrading a cluster of 0.7.0 by hand, with one gateway out of turn. On Kubernetes that order is the usual one, since `kubectl apply` restarts gateways and no replica.

**How it showed.** We knew that such a gateway called a request with `boosts` "overloaded" while a shard had only old copies, and the manual said so. It had been tried alone.
With four plain requests for each boosted one, on 16 connections, **909 of 1,200 plain requests were refused too**. So were some of another client, which sent no new field. No answer was wrong.

**Cause.** Requests share frames. A replica drops a whole frame that has a section or a filter which it cannot read, and the gateway takes a dropped frame for a lack of room.

| Option | Outcome |
|---|---|
| Name the cause when the round fails | Not built. The other requests of the frame would still fail. |
| Give such requests frames of their own | Not built. That costs a pass for each, or else needs the replicas' release as well. |
| Wait for format 4 of the record, as `keep` does | Not built. That also waits for gateways and controllers, and on a restored store for the first leader. |
| Refuse only while a shard has no new copy | Not built. With one new copy of each shard, all 1,500 were answered. But old copies go on dropping frames, which the new ones must then take besides their own. |
| **Refuse the request before it joins a round, while any live replica is old** | Chosen. The changelog already asked callers to wait that long. |

**Fix.** `boosts`, `either`, `return_attributes` and a filter of over 64 conditions get `FAILED_PRECONDITION`, with the name of one such replica. The other new fields need only the gateway.
A replica that is cut off from etcd is not live, so it can still drop a frame.

**Tests.** `tools/upgrade.py` sends 200 plain requests and 100 boosted ones to the gateway that it upgrades out of turn. Against 481b4d8b, 227 of the 300 were refused as overload before, and now no plain one is.
It needs the earlier program, so CI has only `NewFields` and `TellsAReplicaOfAnEarlierRelease`.

# What grew as gateways times replicas

## The problem

An idle cluster of 71 gateways and 429 replicas opened 2,000 connections a second, because each gateway dialled each replica anew every 15 s to see that it was in reach.
After half of 214 replicas left, their addresses got 3,900 dials a second, and would have for an hour. And each change of one replica's entry rebuilt a gateway's whole directory under the permit's lock, which took 4.4 ms at 429 replicas.

## The changes

- **Reach comes from the links that exist.** An idle link is pinged every 15 s. A new replica is reported after three failed dials. One that has answered before is reported only after a lease's time, so a dead one costs no write by every gateway.
- **Dials back off** to one a minute for an address that etcd does not list, and are 32 times as frequent while a shard is short of copies.
- **An orderly departure is forgotten after 30 s,** if live replicas own its shards. Without that condition, a cluster that was stopped in order could not come back while etcd is away.
- **The directory takes differences,** under a lock of its own. An unchanged entry stays the same object, so a change copies one pointer for each replica.

## Apertures

Each lane still had a link to every replica: 122,000 connections at 1,000 nodes, and 3 million at 5,000. We only reasoned about the options that lost.

| Option | Load on replicas | Why not |
|---|---|---|
| Each gateway hashes its way to 8 copies | Binomial: with 21 gateways to a copy, a standard deviation of a fifth | The busiest of 54 copies would have about 1.5 times the mean. And few gateways would leave copies idle. |
| The controller lists each gateway's copies | Even | Each replica that comes or goes rewrites about 20 plans, and nothing adapts without a controller. |
| Whole copies, by rank | Within one gateway in 8 to 21 | A share for the copies at the edges costs one multiplication. |
| **Arcs on a ring, by rank** | Exactly even, by cores | Chosen. The controller gives each gateway only its rank and their number. |

`rollout/record/fleet/aperture.h` has the rule. Its test holds the load even to 1e-9 for 1 to 714 gateways and 1 to 268 copies of mixed sizes.

- **Two minimums.** At least 8 copies for a gateway leaves it room to hedge. At least 8 gateways for a copy averages out uneven balancers, and keeps one gateway from deciding whether a replica is in reach. So small clusters are as before.
- **Rings are by shard, not by set.** A stand-in would else be found by only the gateways of its own set, and then be used by them for everything.
- **Only rounds widen an aperture.** An idle gateway that is short of CPU finds its links silent. Widening for that would feed the shortage.
- **Only the unwidened aperture reports on reach.** Our first plan counted all reports against the usual number of users. But the gateways of a zone that is cut off widen threefold, and alone would outvote the others on every sound replica.
- **Zones are interleaved,** among gateways and among copies. With copies in hash order, 3.9% of apertures have none in the gateway's own zone, so nearly half of the gateways have such a set. When their zone was cut off, 6 answers were partial while they dialled.
- **A shard with no copy that answers dials its whole ring at once,** since 8 at a time would take a second for each step where packets are dropped. If etcd has been silent for 6 s, it dials everybody, as the shard may have moved.
- **A new gateway presumes to be one of 64** until it has a rank, for 12 s at most. Else it would dial all replicas only to drop them.

## Readiness

A rollout wrote each replica's listing five times, and every gateway watched: 600,000 events at 1,000 nodes. We meant to publish tables in batches, which would have put the controller between a replica and its gateways.
But links already ask their replicas what they hold. So a listing now says which shards a replica serves, and does not change when only their generation does. A link presumes that a new generation is held, and asks at once.
Asking without presuming would have planned the first rounds after a cutover as if all shards were lost.

Each gateway also read all listings again every 20 to 40 s. That interval now grows with their number.

## Figures

| Nodes | A gateway's sockets | Its idle cores | Method |
|---|---|---|---|
| 250, at 769a8c3 | 394 descriptors, of which about 180 are not links | 0.020 | Five cores of another machine |
| 500, at 769a8c3 | 609 descriptors | 0.024 | The same |
| 250 | 156 | 0.0108 | 32 cores |
| 1,000 | 179 | 0.0157 | 32 cores |

The changes were measured together. We have not shown why the idle CPU grows by 1.45 where the sockets grow by 1.15. An idle replica's grew by 1.09.

Following one change of the directory costs a lane 0.11, 0.35 and 2.4 ms at 214, 857 and 4,286 replicas, since it makes the rings anew. A lane therefore rests 10 µs for each replica between two.

## What still grows

Every gateway hears of every replica that comes or goes. A zone of 286 that returns to 143 gateways brings about 200,000 events. Tables for each set would batch those, at the cost named above.

# What grew as gateways times replicas

## The problem

An idle cluster of 71 gateways and 429 replicas opened 2,000 connections a second, because each gateway dialled each replica anew every 15 s to see that it was in reach.
After half of 214 replicas left, their addresses got 3,900 dials a second, and would have for an hour. And each change of one replica's entry rebuilt a gateway's whole directory under the permit's lock, which took 4.4 ms at 429 replicas.

## The changes

- **Reach comes from the links that exist.** An idle link is pinged every 15 s. A new replica is reported after three failed dials. One that has answered before is reported only after a lease's time, so a dead one costs no write by every gateway.
- **Dials back off** to one a minute for an address that etcd does not list, and are 32 times as frequent while a shard is short of copies.
- **An orderly departure is forgotten after 30 s,** if live replicas own its shards. Without that condition, a cluster that was stopped in order could not come back while etcd is away.
- **The directory takes differences,** under a lock of its own. An unchanged entry stays the same object, so a change copies one pointer for each replica.

Unit tests cover the report, the forgetting and the differences. The gain on a large fleet has not been measured.

## Not done

Each lane still has a link to every replica. A stable subset of each set's copies would bound that, but its size must follow the number of gateways, or few gateways would leave replicas idle.
Gateways do not know that number. The controller would also have to know who links to whom, since it counts the gateways that fail to reach a replica.

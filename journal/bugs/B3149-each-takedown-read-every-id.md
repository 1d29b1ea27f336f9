# B3149: each `takedown add` read every id of the catalog from the store

**Found by** the first feed with writes [on separate machines](../forty-million-feed.md). At 2M items on one machine the store is a directory, and nothing showed.

**How it showed.** With two commands a second at 40M items, the operator's machine took in 180 MB/s, which was all that the store could give. Takedowns then stalled for 75 s, controllers and gateways found the store silent, and a `publish` had not staged after 150 s.
We first suspected the replicas' reads of the item log. The hosts' byte counts showed who was reading.

**Cause.** After a takedown is in force, the command says how many of its ids the catalog has, which reveals ids that a spreadsheet has rounded. For that it read all 320 MB of ids.

| Option | Read for five ids at 40M |
|---|---|
| Only the ids' home shards | 25 MB |
| Asking a gateway | Nothing from the store, but an operator knows no gateway and needs no client's certificate |
| **Sorted homes, and bisection by ranges** | About 200 kB in 50 requests, by arithmetic |

**Fix.** From format 5, a shard's list of homed ids ascends. Indexes of earlier formats take the first option. `homes_test.cc` bounds the bytes.

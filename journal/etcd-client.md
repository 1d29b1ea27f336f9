# The etcd client

## The problem

With 64 × 3 replicas idle on one machine, each used about 8.5 ms of CPU a second, nearly all of it in gRPC's thread pool. Together that was 1.6
cores, against a budget of 24 for the whole load. A replica only renews a lease every 2 s.

## Options

One process held a watch open against a local etcd and made one call every 2 s, for 14 s, on a heavily loaded 32-core machine.

| Transport | No calls | Keep-alive | Read |
|---|---|---|---|
| gRPC's C++ library, synchronous | 1.2 ms/s, 20 wake-ups/s | 4.7, 82 | 4.0, 79 |
| The same, held to one core (an earlier run) | 1.0, 19 | 4.3, 82 | 4.7, 96 |
| The same, with its event engine switched off (an earlier run) | 1.1, 17 | 3.2, 43 | 2.8, 39 |
| **`src/rpc` on nghttp2, one thread** | 0.05, 1 | 0.24, 3 | 0.24, 3 |

The first guess was that opening a stream for each keep-alive was the cost. A plain read costs the same, so keeping the stream open was not
tried: any call wakes the pool. The first client is `src/control/etcd.cc` as of the commit "Add the controller and the operator's commands".

The HTTP/2 client already existed for the public port, so the change added only a blocking front to it. It gives up etcd's `hasleader` header.
A member that has lost its leader is now left after a 1 s timeout instead of at once. Replies are limited to 4 MiB, so prefixes are read in
pages of 200 keys, all at one revision: 1,500 statuses of 3 kB did not fit in one.

## A thousand nodes

The first attempt at 1,024 replicas on one machine never started: with gRPC's pool behind each node's peer port, they needed
about 32,000 threads, and ran into the kernel's limit on process ids. With that port and the controller's probes on `src/rpc` too, a
replica has 11 threads, and all 1,024 idle on 0.34 cores.

That left etcd as the larger cost. A longer lease would cut it, but a rollout waits one lease for a node that has just died, and a
rollback should take under 15 s with the 6.6 s fence. So the lease stays at 6 s.

## Fewer and cheaper calls

We took renewals for the cost, as they are four calls in five. Sending each kind alone, at the rate of 1,024 idle replicas, showed that the
status writes cost more. These are cores of all three members, of which 0.07 is there with no calls (etcd 3.4.16, 6 s each, a busy machine):

| Calls | To any member | To the leader |
|---|---|---|
| 512 renewals a second | 0.45 | 0.25 |
| The same, on streams that stay open | 0.45 | 0.27 |
| The same, in bursts of 64 | 0.44 | |
| 85 writes a second | 0.54 | 0.41 |
| 85 reads a second | 0.25 | 0.22 |

A follower passes each renewal to the leader over HTTP, so nodes now ask who leads, once a term. Open streams and bursts gained nothing.
`GOMAXPROCS=1` saved about 30% at 192 replicas, but that is a setting of the user's etcd and caps its peak, so we left it.

A rollout cost each replica eight writes, since every hint from a watch was followed by a transaction. Two are needed: `waiting` and
`ready`. One run of each, with 1,024 replicas on 16 cores of a busy machine:

| | Writes in a rollout | Cores in two rollouts | In a rollback | Idle |
|---|---|---|---|---|
| Before | 8,000 | 2.11, 2.00 | 1.62 | 0.92 |
| The leader, plans from the watch, no write for a passing state, rarer quiet writes | 4,600 | 1.22, 1.34 | 1.27 | 0.47 |
| **And the record from the watch** | 2,200 | 1.10, 0.92 | 0.90 | 0.39 |

A replica acts on a watched record only if its revision is above the last that it read. A lagging watch or a restored etcd fails that test,
and the replica asks as before. A gateway always asks, since only a write earns a permit.

The price is in the rare repair. If a restore sets back a replica's status but not the record, only its quiet write mends it, and in the
largest clusters that may now take 90 s in place of 18.

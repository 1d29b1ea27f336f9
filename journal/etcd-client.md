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
A member that has lost its leader is now left after a 1 s timeout instead of at once. Replies are limited to 4 MiB, which bounds the size of
all nodes' statuses together.

## A thousand nodes

The first attempt at 1,024 replicas on one machine never started: with gRPC's pool behind each node's peer port, they needed
about 32,000 threads, and ran into the kernel's limit on process ids. With that port and the controller's probes on `src/rpc` too, a
replica has 11 threads, and all 1,024 idle on 0.34 cores.

etcd is now the larger cost, at about one core over its three members. Each node renews its lease every 2 s, writes its status every 8 s and reads
its watched keys again every 20 to 40 s. A longer lease would cut that, but a rollout waits one lease for a node that has just died, and a rollback
should take under 15 s with the 6.6 s fence. So the lease is 6 s.

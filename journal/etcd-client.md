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

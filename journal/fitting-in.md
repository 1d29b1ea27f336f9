# Autoscalers, and gRPC's own clients

Each figure is of one run, on two cores of a busy machine.

## What to scale replicas by

One replica on one core, with 2M items, for 6 s at each rate. These answers were not checked.

| Requests/s | 100 | 250 | 500 | 1,000 | 1,500 | 2,000 | 3,000 | 4,000 |
|---|---|---|---|---|---|---|---|---|
| Its CPU | 0.31 | 0.71 | 0.90 | 1.00 | 1.00 | 1.00 | 1.00 | 1.01 |
| `genpin_scan_load_seconds_total` a second | 0.01 | 0.03 | 0.08 | 0.18 | 0.26 | 0.30 | 0.52 | 0.68 |
| p99 in ms | 10 | 15 | 53 | 23 | 24 | 23 | 50 | 243, and 1% refused |

The metric follows the rate, and CPU does not. 0.4 is about the most that keeps 40 ms, so the target is 0.25, from which a lost zone leads to 0.38. The p99 at 500 is unexplained.

## Scaling in without a drain

We expected to need a drain on SIGTERM, since an autoscaler runs no command. A cluster of two copies went from 4 replicas to 7, and back by a SIGTERM every 75 s, and then took a publish.
All 99,843 requests got a complete answer, and the sample passed the checker. So nothing was built. A drain in a stop hook would also be a trap, since a StatefulSet uses the drained name again.

## Go and Java

One service config gives both balancing, retries and a deadline. One caller in each language sent 43,200 and 32,504 requests through these events:

| Event | Requests lost, Go; Java |
|---|---|
| A gateway is added to the name | 0; 0. Both had found it after 51 s. |
| SIGKILL | 0; 0 |
| SIGTERM | 0; 0 |
| SIGSTOP | 11; 11, each at its deadline, until the keepalive failed |

- Debian's gRPC for Go lost the call in flight, since it ignores `retryPolicy` without `GRPC_GO_RETRY=on`.
- gRPC looks a name up only when a connection ends. The usual remedy is a server that ends old connections, but that would also end every stream. So the examples ask for the look-up themselves.
- A `hedgingPolicy` would cover the paused gateway. It was not tried, since it takes the place of retries and adds load when the cluster is slow.

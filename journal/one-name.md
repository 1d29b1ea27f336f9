# Clients behind one name

## The problem

On Kubernetes all gateways have one DNS name. At `5724c97` the C++ client sent everything to the name's first address, and
with one name it had no other gateway to retry on, also behind a proxy. The Python client left the name to gRPC, which looks it
up again only when a connection ends, and then at most every 30 s. So it never found an added gateway, and after a quick
rolling update knew only dead ones.

## Should the C++ client use gRPC's library?

It would bring resolvers and balancers. `experiments/grpc_client/` has the client's link on the library's callback API, without
TLS or reconnection, under the same dispatcher. Three alternating runs of 2 s against a gateway with no search, at a load average
of about 50. The client's CPU in µs a request:

| | nghttp2 | gRPC's library |
|---|---|---|
| Stream, 2,000/s | 63, 70, 73 | 160, 129, 195 |
| Stream, 20,000/s | 14, 12, 11 | 26, 15, 27 |
| Stream, 200,000/s | 6.6, 7.1, 6.3 | 11.6, 10.8, 13.2 |
| Its p99 in ms | 17, 16, 12 | 90, 36, 43 |
| Unary, 20,000/s | 17, 15, 17 | 165, 134, 154 |
| Its median in ms | 3.2, 3.2, 3.6 | 313, 582, 778 |

With the library, one client could not carry 20,000 unary calls a second. Streams cost about twice as much. It would also have
removed no code: the load generator, etcd and peers need our connection anyway. And its balancers place calls, while a stream is
one call, so we would still have followed the addresses ourselves. The client stays on nghttp2.

## Following a name

| Option | Outcome |
|---|---|
| The gateway retires connections by age, so that clients look again | Helps every gRPC client, but to find a gateway in 30 s it must cut each stream that often. A silent address is still not avoided. Not built. |
| Look up every 5 s, with a gateway for each address | Chosen. Balancing, retries and avoidance work as for a list. |
| Look up at once after a failure | A retry is quicker than the look-up, so it would have to wait for it. Not built. |
| Keep the name itself as a last resort, resolved when it connects | Chosen too. It also serves the first requests, so nothing waits for DNS. |

The Python client used to test a failed gateway with a caller's request, which cost that caller 0.5 s, or the answer. It now
probes in the background, as the C++ one does.

Other gRPC clients still find a new gateway only when one of their connections ends.

## Whose fault a refusal is

An unmet `min_generation` is `UNAVAILABLE`, so one such request made a client avoid three sound gateways. Another code would
have broken callers that retry by the documented one. `Refusal.reason` is beside the code instead. Likewise one request with
a deadline of 1 ms no longer benches a gateway: silence counts from 25 ms.

## The wheel

protoc's Python output refuses any runtime older than itself, which made the wheel demand protobuf 6.33.5. The code that it writes
needs no such thing, so `tools/generate_python.py` removes the check. The client then answered on protobuf 4.25.8 with
grpcio 1.60.2, and on 7.37.1 in one process with TensorFlow 2.22.1 and PyTorch 2.16. That TensorFlow needed NumPy below 2.6, with or
without the wheel.

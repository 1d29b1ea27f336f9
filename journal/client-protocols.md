# Serving gRPC without gRPC's library

## The problem

The budget for a whole request is about 120 µs of CPU, and 100,000 unary calls a second should fit on one 32-core
machine together with the load generator. We expected gRPC's C++ library to cost 35 to 60 µs at each end of a unary
call, and built the frontend and the client on it: completion queues, raw byte buffers, arenas. Commit `2bf79ec` has
that version.

Against a source that does no search (`experiments/frontend/`), it cost 138 to 195 µs at the gateway and 131 to 176
at the client, at 10,000 to 40,000 calls a second. At 60,000 it refused 91% of them. The protocol cost more than the
search. The profile had nothing to remove: 42% was the kernel, led by wake-ups and context switches, and 32% was
spread over gRPC itself, with no function above 1%.

## Options

All on a 32-core AMD EPYC virtual machine, over loopback, with 200 items in each answer. CPU in µs a request.

| Option | Unary at 20,000/s, gateway / client | Stream at 200,000/s, gateway / client |
|---|---|---|
| gRPC's library, load average 11 to 13 | 158 to 160 / 150 to 154 | 7.2 / 14.9 |
| The same with its event engine switched off by `GRPC_EXPERIMENTS`, one run | 123 / 104 | 7.4 / 14.8 |
| gRPC's library, load average 60 to 80 | 85 to 123 / 88 to 119 | 5.1 to 5.9 / 11.3 to 13.1 |
| **nghttp2 on Asio**, alternating with the row above | **20 to 22 / 21 to 23** | **3.3 to 3.9 / 8.1 to 9.0** |
| nghttp2 at the gateway, gRPC's library at the client | 23 to 26 / 86 to 97 | not run |

The third row leaves out one of three unary runs, in which 90% of the calls were refused. gRPC's library looks
cheaper on a busy machine, probably because its threads find more work each time they wake.

nghttp2 won. It does HTTP/2 and nothing else. One thread reads a connection, hands over every request in the read,
and writes all that is ready in one system call. A finished request is serialised by its worker and put on a list,
and a burst of them wakes the connection's thread once. The last row matters most: the gateway's saving does not
depend on our own client.

## What it cost

- `src/rpc/`, about 1,200 lines: message framing, status trailers, timeouts, flow control, pings and draining. Health
  and reflection are ours too.
- The C++ client takes plain `host:port` lists, not gRPC's resolvers or credential objects.
- Compatibility is now ours to show. The server's tests use gRPC's C++ client, the client's tests include gRPC's C++
  server, the Python client uses `grpcio`, and `grpcurl` (Go) was tried by hand. No Java client or proxy was tried.
- nghttp2's limits on resets suit browsers. A backend that cancels all its calls at their deadline would lose its
  connection, so the limits are raised.

One thing became stricter. The transport pulls a stream's answers only when flow control has room for them, so the
check that no answer leaves after its deadline runs closer to the socket.

## JSON

With protobuf's printer and parser, an HTTP request cost the gateway 236 to 254 µs and the generator 250 to 270 at
5,000/s. Writing responses with `std::to_chars`, and reading them in the generator with Boost.JSON, brought that to 150
to 188 and 128 to 163. A test has protobuf read the writer's output back bit for bit.

Requests are the untrusted direction, and their grammar has many corners. One bit: by default protobuf's parser reads
`null` in a list as 0, and JavaScript writes NaN as `null`. That parser was a third of what remained, so for a time we
read plain input from Boost.JSON's events, and handed all else to protobuf. [json.md](json.md) tells why that reader went.

## A second pass

Commit `842eba3` against the changes below, alternately, three runs each on eight cores, with no search. CPU in µs.

| | Gateway before | After | Generator before | After |
|---|---|---|---|---|
| Stream, 300,000/s | 1.6 to 2.1 | 1.5 to 1.8 | 3.6 to 5.6 | 2.7 to 3.0 |
| Unary, 150,000/s | 5.6 to 8.8 | 6.2 to 7.3 | 6.0 to 8.9 | 5.5 to 6.0 |
| HTTP, 10,000/s | 65 to 77 | 44 to 50 | 72 to 81 | 70 to 81 |

- The client serialises a request on the caller's thread, and appends each attempt's tag and timeout as further
  fields. Before, its own thread copied the request, serialised it and freed it, all out of cache.
- The generator prefetches the requests it draws, and has half as many threads to wake.
- A source that does no search hid the largest cost of unary calls. In a real gateway answers are finished microseconds
  apart, and each woke the connection's thread for a write of its own. A worker now wakes it once for a group. On
  64 × 1 at 25,000/s that took a gateway from 72 and 65 µs to 63 and 63, or from 0.65 and 0.60 of the replicas' CPU to
  0.57 and 0.53. That ratio moves less with the host than the times do.
- With cluster and generator crowded on eight cores, asking for short turns in the generator gave a p99 of 21, 29, 21
  and 22 ms, against 40, 176, 35 and 19.

## Read against gRPC's specification

gRPC's own clients and servers had passed every test, because they never do these things. The sources were
`PROTOCOL-HTTP2.md`, `compression.md`, `statuscodes.md` and `http-grpc-status-mapping.md` in gRPC's repository.
`src/rpc/conformance_test.cc` writes such frames by hand.

| Case | We did | Now |
|---|---|---|
| A proxy answers 503 with an HTML page | Read `<html` as the prefix of a huge message, and gave `RESOURCE_EXHAUSTED`, which is never retried | The specified code for each HTTP status |
| A reset | Always `UNAVAILABLE`, so a server's `ENHANCE_YOUR_CALM` was retried | The specified code for each reset |
| A call open past its deadline | Left it open, at both ends | Both ends reset it |
| Compression | Ignored `grpc-encoding`, and called a damaged message unsupported | `UNIMPLEMENTED` or `INTERNAL`, as specified |
| Two requests in a unary call | Answered the first | `UNIMPLEMENTED` |
| Another content type | Served it | HTTP 415 |

One difference stays: an unreadable request is `INVALID_ARGUMENT`, as over JSON, where gRPC's libraries say `INTERNAL`.
Our client retries `INTERNAL` elsewhere, which would not help.

## Wrong guesses

- That the event engine was the cost. Without it, about a quarter went.
- That 100,000 and 200,000 unary calls a second collapsed, in some runs, through a bug in flow control. CPU for a
  request did not rise in those runs. `/proc/PID/task/*/schedstat` showed the gateway's threads running for 1.5 s of 4
  and waiting for a core for 2 to 3: other work had the machine. With waits of 1.2 s, 200,000/s had a median of 5 ms and
  no refusal. So these runs give CPU figures, and no sustained rate.
- That a sample could be drawn with a fixed probability. A run that is stopped early then has too few. Each request
  now draws a ticket before it is sent, and the lowest tickets stay.

## What each interface cost at 5724c97

CPU for one request of the reference workload with 200 items in its answer, against a gateway that does no search.
The ranges are of three 4 s runs over loopback, on eight cores of an AMD EPYC virtual machine that was busy with other
work. No run had a refusal, or a p99 over 6.3 ms.

| Interface | Rate | Gateway | Generator |
|---|---|---|---|
| Stream | 300,000/s | 1.5 to 1.8 µs | 2.7 to 3.0 µs |
| Stream with TLS | 300,000/s | 2.7 to 3.0 µs | 3.3 to 4.5 µs |
| Unary | 150,000/s | 6.2 to 7.3 µs | 5.5 to 6.0 µs |
| Unary with TLS | 150,000/s | 6.3 to 9.2 µs | 5.9 to 8.3 µs |
| HTTP | 10,000/s | 44 to 50 µs | 70 to 81 µs |

```sh
./dev build genpin canned_gateway    # since then, configure with -DGENPIN_EXPERIMENTS=ON first
./dev run python experiments/frontend/measure.py EXPORT/requests.jsonl --seconds 4 \
    stream:300000 unary:150000 http:10000    # --certs DIR for TLS
```

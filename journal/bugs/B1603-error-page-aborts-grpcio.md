# B1603: a proxy's error page can abort a Python caller (open)

**Found by** a model that failed a region over behind HAProxy 2.6.

**How it showed.** While the proxy had no gateway, the process that called `Client.get` aborted inside grpcio: `call_combiner.cc:144 Check failed: prev_size >= 1u`.

**Cause.** It is in gRPC's C core, and needs a 503 that has a body. Each run made 1,500 or 3,000 calls to a proxy with no backend, on grpcio 1.78.1 or 1.86.1:

| Runs that aborted | The usual page | `http-error status 503 hdr grpc-status 14` |
|---|---|---|
| Our options, 4 ms between calls | 2 of 6 | 0 of 6 |
| Our options, no pause | 0 of 4 | |
| `grpc.enable_retries=0`, 4 ms between calls | 0 of 6 | 0 of 6 |
| `grpc.enable_retries=0`, no pause | 7 of 14 | 0 of 10 |

grpcio 1.60 did not abort in four runs, nor `get_many` in six.

**What failed.** We guessed that gRPC's own retries were at fault. Without them it aborts too.
We then meant to see whether `get` is safe as a streaming call, which is the same on the wire. But on two cores none of 78 runs aborted, the 26 of unary calls included, against HAProxy or a mock of it. So nothing was changed.

It shows readily with nginx's 503 page, and ten callers on three cores for 22 s. A streaming call is no way out for the blocking client:

| Call | Callers that aborted, of 10 |
|---|---|
| Blocking: unary, with a stream of answers, and that on one thread | 6, 4 and 5 |
| asyncio: unary, and with a stream of answers | 6 and 0 |

The last is one run, and we do not know why it differs, so it is only a lead. `test_a_proxys_error_page_aborts_no_caller` is expected to fail.

We also guessed at the filters that look at each message. `grpc.minimal_stack` leaves those out, and 4 callers of 10 still aborted.
So did 3 of 10 that used a bare grpcio channel, with none of our code or options.

On two crowded cores we tried the asyncio stream again, and a blocking stream that waits for the headers before it reads. None of 8 callers of each aborted in 40 s, but neither did 8 with unary calls, so that shows nothing.

**Until it is fixed there,** give a proxy's errors no body. A gateway sends no such page to a gRPC call.

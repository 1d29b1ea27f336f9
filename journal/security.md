# Who is a member

## One authority, for members only

A client that may ask for candidates must not be able to write to etcd or copy a tower.

| Option | Outcome |
|---|---|
| One authority, with the role in each certificate's name | Every listener must check the name, and one that forgets is open. etcd would need its user and role system, or would admit every client. |
| One authority for members, and another or none for clients | Chosen. Plain chain verification is the whole check, also in etcd. The price is that all members are trusted alike. |

Nodes do not check each other's host names. Replicas change addresses, would need a certificate each, and
name their cluster and shard in every reply anyway. Operators' certificates lack `serverAuth`, so they cannot
answer as a node.

## A crash at exit

The end-to-end test of a refused certificate died with a double free after printing the right error. In a
loop, successful commands crashed too. Backtraces showed `OPENSSL_cleanup` running while gRPC's threads were ending.

| | Crashes in `genpin status` over TLS |
|---|---|
| As found | 1 of 400 |
| `OPENSSL_INIT_NO_ATEXIT` from a static initialiser, the usual remedy | 4 of 2,000; the clean-up still ran |
| Leaving with `_Exit` before libraries tear down | 0 of 2,000 |

## Fuzzing

The first 25 s found two faults, both in code that trusted floats where it had checked every size. A reply
with well-formed sizes could keep a search going round after round, and a routing table holding NaN reached
a cast to `int`. Neither was a bad memory access. With both fixed, all ten targets ran clean for 45 s each.

Instrumenting Highway for every instruction set, and Eigen, each took minutes to compile. The fuzz build
has this machine's kernels only, and leaves two files that parse nothing uninstrumented.

## What TLS costs

Two clusters of 64 × 3 with 100,000 items took turns at 20,000 requests/s for 8 s, on commit bb219a1. The
machine's load average was near 170 on 32 cores, so these figures are good only as a warning.

| | CPU µs a request sent, four runs | Complete answers |
|---|---|---|
| Plain | 117, 148, 156, 156 | 71%, 100%, 100%, 100% |
| TLS | 141, 176, 156, 153 | 32%, 78%, 62%, 60% |

The cipher cannot explain that: `openssl speed` gave 15.6 GB/s for AES-128-GCM and 10.1 for AES-256-GCM on one
core, or 2 µs for 30 KB. We suspected that Asio's TLS stream makes a system call for each 16 KB record. Its source
confirms that, and shows something worse: each record also takes its own turn of the event loop. A replica starts a scan
after three turns without a new frame, so a frame of many records can wait behind scans, in both directions.

| Option | Outcome |
|---|---|
| Larger buffers in Asio's stream | Boost 1.91 fixes them at 17 KB. |
| `TCP_CORK` around a frame | Not built. It saves packets, but no turns. |
| OpenSSL directly on the socket | Not built. It would be a second way to shake hands and verify, beside that of gRPC and HTTP. |
| Keep Asio's stream, seal a frame in memory and write it at once, and read on until the socket is empty | Chosen: `wire/bulk_tls.h`, commit `3eb8116`. It costs one more copy, and reads still make a system call for each record. |

These are runs of 4 s, on 100,000 items and 8 cores of a machine whose load average was 14 to 64.

| | Plain | TLS before | TLS after |
|---|---|---|---|
| Turns of the loop for a 400 KB frame, both ends | 4 | 77 | 3 |
| CPU µs a request, 8 × 2 at 30,000/s | 81, 88 | 106, 113, 130 | 98, 104, 103 |
| The same at 50,000/s, with the share refused | 74, 77 | 105, 89, 92, 55 (43%) | 81, 87, 95, 81 (7%) |
| % refused, 4 × 2 at 40,000/s on starved cores, taking turns | 0, 0, 0, 0 | 37, 41, 28, 35 | 0, 0, 32, 24 |
| The same at 70,000/s | 43, 0, 7, 45 | 9, 0, 71, 62 | 4, 0, 26, 41 |

Only the first row is free of noise, and a unit test holds it. TLS still costs about 10 to 20 µs a request, the client's
connection included. Shedding fell but did not vanish, so these runs do not show that the turns were its only cause.

## Renewal

At `5724c97` every certificate and its authority expired on one day, the authority's key was gone, and files were read only at start.
Handing every listener and caller a new context would have touched each of them. Instead one context reads its directory in
OpenSSL's handshake callbacks, at most once a second, and keeps the last usable files, since a key and its certificate are not
replaced in one step. The metric is of the certificate in use, not the one on disk, so a renewal that did not take still alerts.

Two recipes had never been run beyond loopback, whose address every certificate names. OpenSSL ignores `*.etcd`, and etcd matches a
peer's wildcard only against reverse DNS. `tests/test_recipes.py` now runs the page's own commands on separate addresses.

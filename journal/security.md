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

## What TLS costs: a first, noisy look

Two clusters of 64 × 3 with 100,000 items took turns at 20,000 requests/s for 8 s, on commit bb219a1. The
machine's load average was near 170 on 32 cores, so these figures are good only as a warning.

| | CPU µs a request sent, four runs | Complete answers |
|---|---|---|
| Plain | 117, 148, 156, 156 | 71%, 100%, 100%, 100% |
| TLS | 141, 176, 156, 153 | 32%, 78%, 62%, 60% |

The cipher cannot explain that: `openssl speed` gave 15.6 GB/s for AES-128-GCM and 10.1 for AES-256-GCM on one
core, or 2 µs for 30 KB. The suspect, not yet confirmed, is that Asio's TLS stream writes one record for each
system call, where plain text gathers a whole frame into one.

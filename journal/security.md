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
a cast to `int`. Neither was a bad memory access.

Instrumenting Highway for every instruction set, and Eigen, each took minutes to compile. The fuzz build
has this machine's kernels only, and leaves two files that parse nothing uninstrumented.

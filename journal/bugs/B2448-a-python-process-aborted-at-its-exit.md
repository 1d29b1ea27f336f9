# B2448: a Python process that had used the clients aborted at its exit (open)

**Found by** a model running the tests.

**How it showed.** Once, `test_no_request_is_lost_while_every_gateway_is_replaced` passed, and its interpreter then died of `double free or corruption`.

**Cause.** gRPC's threads may still be ending while the process runs its exit handlers. A core file shows one of them aborting while the main thread is in `exit`.
That is how [gRPC's issue 38539](https://github.com/grpc/grpc/issues/38539) looks, in which OpenSSL 3 and the thread both free the thread's state, and how [our own program crashed](../security.md#a-crash-at-exit). The grpcio of conda-forge uses that library.

| Processes that had made a call with TLS | Crashed |
|---|---|
| Our clients, with Python's ordinary exit | 0 of over 800 |
| Our client, with C's `exit` right after its close | 3 of 592 |
| The same with a bare grpcio channel | 2 of 554 |

**Fix.** None in the clients. It has been [proposed to gRPC](https://github.com/grpc/grpc/pull/42608). The wheel on PyPI brings its own BoringSSL, so the toolchain now takes that one, and no test skips the interpreter's exit. The fault remains with conda-forge's build. We weighed these:

| Option | Why it lost |
|---|---|
| Close the channels and end our threads before the exit | A closed, bare channel crashes too. We had wrongly suspected the threads that look names up. |
| `OPENSSL_INIT_NO_ATEXIT` | It must precede the first use of OpenSSL, which `import hashlib` is. |
| `_Exit`, as our program does | A library would skip its host's exit handlers. |
| Keep gRPC alive, or pause in an exit handler | gRPC then delays each exit by 2 s, and a pause only narrows the race. |

**Test.** `test_a_caller_that_has_used_tls_exits_cleanly` passes with the wheel.

**Cost.** None.

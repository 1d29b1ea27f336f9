# B822: `get_many` timed out under gevent, and `import genpin` needed Unix clocks

**Found by** a model trying what users of other clients have reported.

**Cause**. gRPC sends a stream from a thread, which under gevent is a greenlet that never gets to run. The package read `time.CLOCK_MONOTONIC` on import, which Windows lacks.

**Fix**. If gevent has patched `threading`, the blocking client calls gRPC's `init_gevent()` before its first channel. Without `CLOCK_BOOTTIME` it uses `time.monotonic()`.

**Test**. `test_grpc_is_adapted_once_if_gevent_has_replaced_the_threads` uses a stand-in, since the toolchain has no gevent. With the real one, 20 requests of 20 were answered.
`test_the_client_needs_no_clock_that_windows_lacks` removes the names. Windows itself has not been run.

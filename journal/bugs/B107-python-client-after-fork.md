# B107: the Python client hung after a fork

**Found by** a model reading the project's records.

**How it showed.** A worker that was forked from a process with a client never returned from a call, even on a client of
its own.

**Cause.** gRPC's threads do not survive a fork, and they started when the client was made.

**Fix.** The client starts nothing before its first call, so one that a server makes before it forks now works in the
workers. If a call was made before the fork, the child's calls raise an error that names the cause.

**Test.** `test_a_forked_worker_gets_an_answer_or_the_reason` in `tests/test_python_connections.py`. Before, four of its
five cases hung.

**Cost.** A child of a process that has called and kept its client still cannot call.

**What failed.** With `GRPC_ENABLE_FORK_SUPPORT=1`, the child exited with status 64. Closing the client is not enough:
gRPC shuts down only when its last channel has been freed.

**What a tester broke.** A fork just after a client was closed still hung, as gRPC had not finished shutting down. Any
call before the fork now counts.

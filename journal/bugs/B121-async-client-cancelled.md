# B121: `AsyncClient` raised `CancelledError` in tasks that nobody had cancelled

**Found by** a model testing the clients.

**How it showed.** A blocked event loop just after a renewal of the certificate ended tasks in silence.

**Cause.** A replaced channel was closed after a second by the clock, under calls that were still open. `close()` did
the same.

**Fix.** Open calls are counted, and a channel is closed when it has none.

**Test.** `test_closing_an_asyncio_client_cancels_no_task` in `tests/test_python_client.py`, which failed before, and
`test_a_renewal_closes_no_channel_under_an_open_call` in `tests/test_python_connections.py`.

**Cost.** `close()` waits up to a second for open calls.

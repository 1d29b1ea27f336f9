# B108: the Python client kept a dead connection

**Found by** a model testing the clients.

**How it showed.** After a firewall forgot one connection, no call was answered for minutes.

**Cause.** There was no keepalive, and probes used the same connection.

**Fix.** A ping every 5 s, which must be answered within 3 s.

**Test.** `test_a_connection_that_died_in_silence_is_replaced` in `tests/test_python_connections.py`, which failed
before.

**Cost.** One ping for each gateway every 5 s.

# B61: one unanswered name blocked the dials to all others

**Found by** a model testing the clients.

**How it showed.** A lost replica's name timed out, and after a short stall of the other replica all requests were
refused.

**Cause.** Asio has one look-up thread for each event loop, and each redial queued another slow look-up.

**Fix.** Each name has at most one look-up under way, on a thread of its own, and addresses need none. Both clients
follow each name apart too.

**Test.** `tests/test_silent_names.py`, which failed before. `test_a_name_that_is_not_answered_delays_no_other` in
`tests/test_python_connections.py`.

**Cost.** None.

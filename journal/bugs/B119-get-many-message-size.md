# B119: `get_many` built messages over 4 MiB

**Found by** a model testing the clients.

**How it showed.** Sixteen large, legal requests ended the stream, and small ones were refused with them.

**Cause.** Messages were cut by the number of requests, which left features out.

**Fix.** They are cut by bytes as well. A request that fits in no message is refused alone.

**Test.** `test_large_requests_are_spread_over_messages_and_an_oversized_one_is_refused_alone` in
`tests/test_python_client.py`, which failed before.

**Cost.** None.

# B212: `get_many` raised for one request that could not be encoded

**Found by** a model testing the clients.

**How it showed.** A cut emoji or an id from 2^63 lost all other users' answers.

**Cause.** The group was encoded as a whole.

**Fix.** With B44: such a request gets a `Refused` in its place.

**Test.** `test_a_value_that_cannot_be_sent_as_it_is_refuses_its_request_alone` in `tests/test_python_client.py`, which
failed before.

**Cost.** None.

# B294: the fix of B44 made an integer feature from 2^63 negative

**Found by** a model testing the fixes to the clients.

**How it showed.** A float input got the negative number, and the vector was wrong.

**Cause.** Features were wrapped as ids are, but only ids have that meaning.

**Fix.** Such a feature refuses its request.

**Test.** `test_a_value_that_cannot_be_sent_as_it_is_refuses_its_request_alone` in `tests/test_python_client.py`. The
tester's script failed before the fix and passes after.

**Cost.** None.

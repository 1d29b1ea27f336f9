# B429: `get_many` raised for one request with `features=None`

**Found by** a model testing the clients.

**How it showed.** A null from a table lost the whole list to an `AttributeError`.

**Cause.** The features were taken to be a mapping, and that error was not caught.

**Fix.** `None` means no features. Anything else that is no mapping refuses its own request.

**Test.** `test_features_that_are_null_cost_at_most_their_request` in `tests/test_python_client.py`.

**Cost.** None.

# B2435: `get_many` raised `IndexError`

**Found by** a model testing the clients and input files.

**How it showed.** With two gateways and large requests, a caller now and then lost its whole list.

**Cause.** Since the fix of B2097, a slow call is joined by another. That also happened when a second call had answered all that was left.

**Fix.** No attempt begins without a pending request.

**Test.** `test_no_attempt_begins_once_every_request_is_answered`, which failed before.

**Cost.** None.

# B292: the fix of B45 refused sound answers during an upgrade

**Found by** a model testing the fixes to the clients.

**How it showed.** With one old and one new gateway, answers were refused though nothing changed.

**Cause.** A missing takedown version was read as 0.

**Fix.** It counts as unknown, and the generation alone decides.

**Test.** `test_a_gateway_that_tells_no_currency_is_judged_by_its_generation` in `tests/test_python_client.py`. The
tester's script failed before the fix and passes after.

**Cost.** None.

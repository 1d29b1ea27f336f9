# B291: the fix of B45 refused most of a list while takedowns came

**Found by** a model testing the fixes to the clients.

**How it showed.** At two takedowns a second, 67 to 92% of a list of 1.5 s were refused.

**Cause.** An answer was trusted for 1 s only, and any takedown outdated all earlier ones, though none is acknowledged
for 6.6 s.

**Fix.** The gateway tells how long its permit lasts, and an answer is current for that long.

**Test.** `test_a_takedown_outdates_no_answer_whose_permit_lasts` in `tests/test_python_client.py`. The tester's script
failed before the fix and passes after.

**Cost.** None.

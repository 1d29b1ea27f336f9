# B2436: the blocking `get_many` dropped the timely answers of a late group

**Found by** a model testing the clients and input files.

**How it showed.** It returned none of 256 answers, where 0.6.0 returned about 200.

**Cause.** Since the fix of B2097, a call on the caller's thread was queued whole before any answer's time was checked.

**Fix.** Such a call's answers are taken as they come.

**Test.** `test_a_list_that_runs_out_of_time_keeps_its_timely_answers`, which failed before.

**Cost.** None.

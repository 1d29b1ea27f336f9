# B2250: `fill_gaps` raised if a run was aborted while it worked

**Found by** a model reviewing the design.

**How it showed.** By reading. The loop that the manual advises would have ended with `Refused`.

**Cause.** It listed the runs once, and then asked what each lacks. Only its additions allowed for a run that had gone meanwhile.

**Fix.** After a refusal it reads the runs again, and passes over a pair of which one has gone.

**Test.** `test_a_run_that_is_aborted_meanwhile_has_no_gap_to_fill`.

**Cost.** None.

# B2251: one run that refused items stopped `upload` and `fill_gaps` for all

**Found by** a model testing the clients.

**How it showed.** An experiment's model was published `--unsealed`. `fill_gaps` raised at that run each time, so `default`'s sound rollout stayed held for `fresh-gap`.

**Cause.** Both stopped at the first run that failed, and serving runs come before staged ones. Neither could write to an unsealed run.

**Fix.** They go on with the other runs, and raise the first error at the end. An outage is still raised at once. A writer takes `unsealed=True`, under which a sealed run's tags are still checked.

A first version made that an argument of the two calls, and so went past `add`. That lost the fall-back for runs that 0.6.0 sealed, and the fault test's record of additions.

**Test.** `test_a_run_that_refuses_an_upload_keeps_it_from_no_other`.

**Cost.** None.

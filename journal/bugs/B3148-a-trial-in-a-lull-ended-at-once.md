# B3148: a trial in a lull once ended without waiting for requests (open)

**Found by** `test_a_model_that_is_staged_in_a_lull_gets_its_trial`, in one of three runs of all cluster tests.

**How it shows.** The cluster had had over two requests a second, and then none. A second model's generation was staged. Its trial should have waited up to 30 s for requests.
After 3.8 s the leader logged `tried generation 3 on 0 live requests`, and committed it.

**Cause.** Not established. `ChooseFirst` in `trial.cc` waits only while the gateways are idle and the day's peak is at least one request a second, so one of the two did not hold.

**Fix.** None yet. The test is unchanged.
